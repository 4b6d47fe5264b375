// The minimum and maximum of a page, in 17 bytes for every type.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "common/data/types.h"
#include "exec/block_cursor.h"

namespace nyala::storage {

class Page;

/// Returns the first 8 bytes of `bytes`, padded with zeros, as a big-endian integer.
inline uint64_t get_string_prefix(std::string_view bytes) {
  if (bytes.size() >= 4) {
    // Two loads that may overlap, so that lengths of 4 and more take the same branch.
    const size_t size = std::min<size_t>(bytes.size(), 8);
    const uint64_t first = std::byteswap(load_unaligned<uint32_t>(bytes.data()));
    const uint64_t last = std::byteswap(load_unaligned<uint32_t>(bytes.data() + size - 4));
    return first << 32 | last << (64 - 8 * size);
  }
  uint64_t prefix = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    prefix |= uint64_t{static_cast<uint8_t>(bytes[index])} << (56 - 8 * index);
  }
  return prefix;
}

/// Maps doubles to integers in SQL order: the zeros are equal, and NaN is greatest.
inline int64_t get_sort_prefix(double value) {
  if (std::isnan(value)) return std::numeric_limits<int64_t>::max();
  const auto magnitude = std::bit_cast<int64_t>(std::fabs(value));
  return value < 0 ? -magnitude : magnitude;
}

/// Maps the values of one type to integers, monotonically. Requires that `value` is not NULL.
[[gnu::always_inline]] inline int64_t get_sort_prefix(const ValueView& value) {
  using Limits = std::numeric_limits<int64_t>;
  if (const auto* integer = std::get_if<int64_t>(&value)) return *integer;
  if (const auto* real = std::get_if<double>(&value)) return get_sort_prefix(*real);
  if (const auto* bytes = std::get_if<std::string_view>(&value)) {
    return static_cast<int64_t>(get_string_prefix(*bytes)) ^ Limits::min();
  }
  return static_cast<int64_t>(
      std::clamp<Int128>(*std::get_if<Int128>(&value), Limits::min(), Limits::max()));
}

/// Inclusive bounds on the sort prefixes of some values.
struct ValueBounds {
  /// Holds the bytes of the bounds of a kBytes column.
  using StringScratch = std::array<char, 16>;

  bool has_values() const { return min <= max; }

  [[gnu::always_inline]] void add_value(const ValueView& value) {
    if (is_null(value)) {
      has_nulls = true;
    } else {
      add_prefix(get_sort_prefix(value));
    }
  }
  void add_prefix(int64_t prefix) {
    min = std::min(min, prefix);
    max = std::max(max, prefix);
  }

  void add_bounds(const ValueBounds& other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
    has_nulls |= other.has_nulls;
  }

  /// A kBytes result refers to `scratch`.
  BlockStatistics get_statistics(PhysicalType type, StringScratch& scratch) const;

  int64_t min = std::numeric_limits<int64_t>::max();
  int64_t max = std::numeric_limits<int64_t>::min();
  bool has_nulls = false;
};

/// Returns the exact bounds of the first `row_count` rows.
ValueBounds compute_bounds(const Page& page, size_t row_count);

}  // namespace nyala::storage
