// Decoded, owned rows in column order: the input of writes and the output of scans.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/data/types.h"

namespace nyala {

/// A growable array of one type. A NULL occupies a slot that holds zero or the empty string.
/// The typed accessors require the matching physical type.
class Column {
 public:
  explicit Column(Type type) : type_(type), physical_type_(get_physical_type(type)) {}

  Type get_type() const { return type_; }
  size_t get_row_count() const { return row_count_; }
  size_t get_size_bytes() const;

  bool is_null(size_t row) const { return row < null_flags_.size() && null_flags_[row] != 0; }
  bool has_nulls() const { return !null_flags_.empty(); }
  int64_t get_int64(size_t row) const { return int64_values_[row]; }
  double get_double(size_t row) const { return double_values_[row]; }
  Int128 get_int128(size_t row) const { return int128_values_[row]; }
  std::string_view get_bytes(size_t row) const {
    const size_t begin = row == 0 ? 0 : end_offsets_[row - 1];
    return {bytes_.data() + begin, end_offsets_[row] - begin};
  }
  ValueView get_value(size_t row) const;

  std::span<const int64_t> get_int64_values() const { return int64_values_; }
  std::span<const double> get_double_values() const { return double_values_; }
  std::span<const Int128> get_int128_values() const { return int128_values_; }
  /// The concatenated kBytes values, and the end of each within them.
  std::string_view get_byte_data() const { return bytes_; }
  std::span<const uint64_t> get_end_offsets() const { return end_offsets_; }

  void append_int64(int64_t value) {
    int64_values_.push_back(value);
    ++row_count_;
  }
  void append_double(double value) {
    double_values_.push_back(value);
    ++row_count_;
  }
  void append_int128(Int128 value) {
    int128_values_.push_back(value);
    ++row_count_;
  }
  void append_bytes(std::string_view value) {
    bytes_.append(value);
    end_offsets_.push_back(bytes_.size());
    ++row_count_;
  }
  void append_null();
  /// Requires NULL or the column's physical type.
  void append_value(const ValueView& value);
  /// Appends `count` zeros and returns them for the caller to fill.
  std::span<int64_t> extend_int64(size_t count);
  std::span<double> extend_double(size_t count);
  /// Marks an existing row NULL.
  void set_null(size_t row);
  void reserve_rows(size_t row_count);
  void clear_rows();

  void write_column(ByteWriter& writer) const;
  /// Marks `reader` failed on malformed input.
  static Column read_column(ByteReader& reader);

 private:
  Type type_;
  PhysicalType physical_type_;
  size_t row_count_ = 0;
  std::vector<uint8_t> null_flags_;  ///< Ends at the last NULL.
  std::vector<int64_t> int64_values_;
  std::vector<double> double_values_;
  std::vector<Int128> int128_values_;
  std::vector<uint64_t> end_offsets_;
  std::string bytes_;
};

/// Invariant: every column has row_count rows. A batch may have rows and no columns.
struct ColumnBatch {
  size_t row_count = 0;
  std::vector<Column> columns;
};

size_t get_size_bytes(const ColumnBatch& batch);
void write_column_batch(ByteWriter& writer, const ColumnBatch& batch);
Result<ColumnBatch> read_column_batch(ByteReader& reader);

}  // namespace nyala
