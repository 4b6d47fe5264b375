// The values of one expression for one batch of rows.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <string_view>

#include "common/bytes.h"
#include "exec/block_cursor.h"
#include "exec/kernels/row_set.h"

namespace nyala::exec {

using UInt128 = unsigned __int128;

inline constexpr int64_t kMinInt64 = std::numeric_limits<int64_t>::min();
inline constexpr int64_t kMaxInt64 = std::numeric_limits<int64_t>::max();

/// An inclusive range, empty by default.
struct Bounds {
  int64_t min = kMaxInt64;
  int64_t max = kMinInt64;

  bool is_empty() const { return min > max; }
  /// max - min. Requires a non-empty range.
  uint64_t get_span() const { return static_cast<uint64_t>(max) - static_cast<uint64_t>(min); }
  bool contains_bounds(Bounds other) const {
    return other.is_empty() || (min <= other.min && other.max <= max);
  }
  void include_bounds(Bounds other) {
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }
  Bounds intersect_bounds(Bounds other) const {
    return {std::max(min, other.min), std::min(max, other.max)};
  }
};

inline constexpr Bounds kAllIntegers{kMinInt64, kMaxInt64};

/// The first three layouts are "packed": row i has the integer base + element i, where the elements
/// are unsigned, of width 1, 2, 4 or 8. Only a sum of width 8 may wrap.
enum class Layout : uint8_t {
  kIntegers,      ///< Also decimals of physical type kInt128 whose values fit.
  kDoubles,       ///< The integer is the bit pattern. The width is 8 with base 0, or 0.
  kDictionary,    ///< The integer is a code, valid in every row. The base is 0.
  kWideIntegers,  ///< Int128 elements.
  kStrings,       ///< std::string_view elements.
};

/// Owns nothing. As in Vector, arrays are padded, and the element of a row that is NULL or was not
/// asked for is arbitrary. A width of 0 means that all rows have the same value.
struct Operand {
  Layout layout = Layout::kIntegers;
  uint8_t width = 0;
  int64_t base = 0;
  const void* data = nullptr;
  const uint64_t* null_bitmap = nullptr;
  Dictionary dictionary;  ///< An ID of 0 must not be cached.
  /// For kIntegers: holds in the rows that were asked for and are not NULL.
  Bounds known_bounds = kAllIntegers;

  bool is_packed() const { return layout <= Layout::kDictionary; }
  bool has_strings() const { return layout == Layout::kDictionary || layout == Layout::kStrings; }
  bool is_constant() const { return width == 0; }
  bool is_null(size_t row) const { return null_bitmap != nullptr && is_bit_set(null_bitmap, row); }

  /// Requires a packed layout whose elements have type `Element`. They need no alignment.
  template <class Element>
  int64_t get_packed(size_t row) const {
    return static_cast<int64_t>(static_cast<uint64_t>(base) + load_element<Element>(row));
  }
  int64_t get_integer(size_t row) const {
    switch (width) {
      case 0:
        return base;
      case 1:
        return get_packed<uint8_t>(row);
      case 2:
        return get_packed<uint16_t>(row);
      case 4:
        return get_packed<uint32_t>(row);
      default:
        return get_packed<uint64_t>(row);
    }
  }
  double get_double(size_t row) const { return std::bit_cast<double>(get_integer(row)); }
  /// Requires kIntegers or kWideIntegers.
  Int128 get_wide_integer(size_t row) const {
    if (layout == Layout::kIntegers) return get_integer(row);
    return load_element<Int128>(is_constant() ? 0 : row);
  }
  /// Requires has_strings().
  std::string_view get_string(size_t row) const {
    if (layout == Layout::kDictionary) return dictionary.entries[get_integer(row)];
    return load_element<std::string_view>(row);
  }

 private:
  template <class Element>
  Element load_element(size_t row) const {
    return load_unaligned<Element>(static_cast<const char*>(data) + row * sizeof(Element));
  }
};

template <class Element>
Operand make_array_operand(const Element* elements, Layout layout = Layout::kIntegers) {
  return {.layout = layout, .width = sizeof(Element), .data = elements};
}

inline std::string_view view_bytes(const Int128& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

/// The bytes of consecutive rows need not be adjacent. An arbitrary element is harmless here.
[[gnu::always_inline]] inline void prefetch_later_string(const std::string_view* strings,
                                                         size_t row, size_t batch_size) {
  constexpr size_t kDistance = 24;
  __builtin_prefetch(strings[std::min(row + kDistance, batch_size - 1)].data());
}

/// Returns the rows of `rows` in which `operand` is not NULL.
inline RowSet find_valid_rows(const Operand& operand, RowSet rows) {
  rows.remove_rows(operand.null_bitmap);
  return rows;
}

/// Calls `visit(Element{})` with the unsigned type of `width` 1, 2, 4 or 8.
template <class Visit>
[[gnu::always_inline]] inline auto visit_width(size_t width, Visit visit) {
  switch (width) {
    case 1:
      return visit(uint8_t{});
    case 2:
      return visit(uint16_t{});
    case 4:
      return visit(uint32_t{});
    default:
      return visit(uint64_t{});
  }
}

/// Calls `visit(get_value)` once, where `int64_t get_value(size_t row)` has no branch.
template <class Visit>
auto visit_packed(const Operand& operand, Visit visit) {
  if (operand.is_constant()) return visit([base = operand.base](size_t) { return base; });
  return visit_width(operand.width, [&]<class Element>(Element) {
    return visit([operand](size_t row) { return operand.get_packed<Element>(row); });
  });
}

/// Requires 0 <= width < 8.
constexpr int64_t get_max_element(size_t width) { return (int64_t{1} << (8 * width)) - 1; }

/// False if the sum of `base` and an element of `width` could wrap although it must not.
constexpr bool is_valid_base(int64_t base, size_t width) {
  return width == 8 || base <= kMaxInt64 - get_max_element(width);
}

/// Returns the least width, at least `min_width`, that holds non-empty `bounds` with base min.
inline uint8_t choose_width(Bounds bounds, uint8_t min_width = 1) {
  uint8_t width = min_width;
  while (width < 8 && (bounds.get_span() > static_cast<uint64_t>(get_max_element(width)) ||
                       !is_valid_base(bounds.min, width))) {
    width *= 2;
  }
  return width;
}

/// Returns bounds on every row of a packed operand, from its base and width alone.
inline Bounds get_encoding_bounds(const Operand& operand) {
  if (operand.width == 8) return kAllIntegers;
  return {operand.base, operand.base + get_max_element(operand.width)};
}

/// Returns the tightest bounds on the values of a packed operand that need no pass over them.
inline Bounds estimate_bounds(const Operand& operand) {
  const auto entry_count = static_cast<int64_t>(operand.dictionary.entries.size());
  return get_encoding_bounds(operand).intersect_bounds(
      operand.layout == Layout::kDictionary ? Bounds{0, entry_count - 1} : operand.known_bounds);
}

}  // namespace nyala::exec
