// Lists of consecutive group numbers or output indexes.
#pragma once

#include <numeric>
#include <vector>

namespace nyala::exec {

template <class Number>
std::vector<Number> list_numbers(Number first, size_t count) {
  std::vector<Number> numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

}  // namespace nyala::exec
