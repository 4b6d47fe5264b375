// Decodes a list from untrusted bytes.
#pragma once

#include <algorithm>
#include <vector>

#include "common/bytes.h"

namespace nyala {

/// Reads a count and that many elements. A large count allocates only as elements arrive.
template <class ReadElement>
auto read_list(ByteReader& reader, ReadElement read_element) {
  constexpr size_t kMaxReservedCount = 64;
  std::vector<decltype(read_element())> elements;
  const size_t count = reader.read_count();
  elements.reserve(std::min(count, kMaxReservedCount));
  while (elements.size() < count && !reader.has_failed()) elements.push_back(read_element());
  return elements;
}

}  // namespace nyala
