// A column of any length, in the layouts of Operand.
#pragma once

#include <algorithm>
#include <memory>
#include <span>

#include "common/data/column_batch.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// A row index that stands for no row.
inline constexpr uint32_t kNoRow = UINT32_MAX;

/// Uninitialized elements, followed by the padding that the kernels need.
template <class T>
class PaddedArray {
 public:
  PaddedArray() = default;
  explicit PaddedArray(size_t count)
      : size_bytes_(count * sizeof(T) + kVectorPaddingBytes),
        bytes_(std::make_unique_for_overwrite<std::byte[]>(size_bytes_)) {}

  explicit operator bool() const { return bytes_ != nullptr; }
  T* get_data() const { return reinterpret_cast<T*>(bytes_.get()); }
  T& operator[](size_t index) const { return get_data()[index]; }
  size_t get_size_bytes() const { return bytes_ ? size_bytes_ : 0; }

 private:
  size_t size_bytes_ = 0;
  std::unique_ptr<std::byte[]> bytes_;
};

/// Unlike in an Operand, a NULL has a valid element: within `bounds`, or a string that may be read.
/// The layout is never kDictionary, and only kIntegers may have width 0.
struct ColumnArray {
  Type type;
  Layout layout = Layout::kIntegers;
  uint8_t width = 0;
  int64_t base = 0;
  /// For kIntegers: includes every element, and is not empty.
  Bounds bounds{0, 0};
  PaddedArray<char> elements;
  /// One byte per row, which is not 0 for a NULL. It may be absent if no row is.
  PaddedArray<uint8_t> null_flags;
  /// The bytes of the strings, unless something else owns them.
  PaddedArray<char> characters;

  /// Allocates the elements. An exact type that is not `is_wide` gets the width for `bounds`.
  static ColumnArray allocate(Type type, Bounds bounds, bool is_wide, bool has_nulls,
                              size_t row_count);

  bool is_null(size_t row) const { return null_flags && null_flags[row] != 0; }
  /// The rows from first_row on, without their NULLs.
  Operand view_elements(size_t first_row = 0) const {
    return {.layout = layout,
            .width = width,
            .base = base,
            .data = elements.get_data() + first_row * width,
            .known_bounds = layout == Layout::kIntegers ? bounds : kAllIntegers};
  }
  ValueView get_value(size_t row) const;
  /// These require at most kMaxBlockRows rows.
  Operand read_rows(size_t first_row, size_t row_count, ScratchArena& arena) const;
  Operand gather_rows(std::span<const uint32_t> rows, ScratchArena& arena) const;
  const uint64_t* gather_nulls(std::span<const uint32_t> rows, ScratchArena& arena) const;
  size_t get_size_bytes() const {
    return elements.get_size_bytes() + null_flags.get_size_bytes() + characters.get_size_bytes();
  }
};

/// Returns the bitmap of at most kMaxBlockRows flags, or nullptr if all are 0.
const uint64_t* convert_null_flags(const uint8_t* flags, size_t row_count, ScratchArena& arena);

/// A batch of strings up to this size takes little memory, however often it repeats them.
inline constexpr size_t kMaxShortStringBytes = 64;

size_t find_max_string_bytes(std::span<const std::string_view> strings);
/// Returns the bytes that a copy of each row's string would take, or 0 for another type. Short
/// strings may be counted as a little longer.
size_t count_string_bytes(const Operand& values, size_t row_count);

/// Copies at most kMaxBlockRows rows, except for the bytes of strings.
Operand read_column_rows(const Column& column, size_t first_row, size_t row_count,
                         ScratchArena& arena);

}  // namespace nyala::exec
