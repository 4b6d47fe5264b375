// The bitwise equality of values.
#pragma once

#include <bit>

#include "common/data/types.h"

namespace nyala {

/// Compares representations: NULL equals NULL, and doubles are compared by their bits.
[[gnu::always_inline]] inline bool is_same_value(const ValueView& left, const ValueView& right) {
  if (left.index() != right.index()) return false;
  if (const auto* integer = std::get_if<int64_t>(&left)) {
    return *integer == *std::get_if<int64_t>(&right);
  }
  if (const auto* real = std::get_if<double>(&left)) {
    return std::bit_cast<uint64_t>(*real) == std::bit_cast<uint64_t>(*std::get_if<double>(&right));
  }
  return left == right;
}

}  // namespace nyala
