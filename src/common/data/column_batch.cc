#include "common/data/column_batch.h"

#include <algorithm>

#include "common/limits.h"

namespace nyala {
namespace {

template <class T>
std::span<T> extend_values(std::vector<T>& values, size_t count) {
  values.resize(values.size() + count);
  return std::span(values).last(count);
}

template <class T>
void read_array(ByteReader& reader, size_t count, std::vector<T>& values) {
  const std::string_view bytes = reader.read_raw(count * sizeof(T));
  values.resize(bytes.size() / sizeof(T));
  bytes.copy(reinterpret_cast<char*>(values.data()), bytes.size());
}

}  // namespace

size_t Column::get_size_bytes() const {
  return null_flags_.size() + bytes_.size() +
         row_count_ * (physical_type_ == PhysicalType::kInt128 ? sizeof(Int128) : sizeof(int64_t));
}

ValueView Column::get_value(size_t row) const {
  if (is_null(row)) return {};
  switch (physical_type_) {
    case PhysicalType::kInt64:
      return get_int64(row);
    case PhysicalType::kDouble:
      return get_double(row);
    case PhysicalType::kInt128:
      return get_int128(row);
    case PhysicalType::kBytes:
      return get_bytes(row);
  }
  std::unreachable();
}

void Column::append_null() {
  switch (physical_type_) {
    case PhysicalType::kInt64:
      append_int64(0);
      break;
    case PhysicalType::kDouble:
      append_double(0);
      break;
    case PhysicalType::kInt128:
      append_int128(0);
      break;
    case PhysicalType::kBytes:
      append_bytes({});
      break;
  }
  set_null(row_count_ - 1);
}

void Column::append_value(const ValueView& value) {
  if (nyala::is_null(value)) return append_null();
  switch (physical_type_) {
    case PhysicalType::kInt64:
      return append_int64(std::get<int64_t>(value));
    case PhysicalType::kDouble:
      return append_double(std::get<double>(value));
    case PhysicalType::kInt128:
      return append_int128(std::get<Int128>(value));
    case PhysicalType::kBytes:
      return append_bytes(std::get<std::string_view>(value));
  }
}

std::span<int64_t> Column::extend_int64(size_t count) {
  row_count_ += count;
  return extend_values(int64_values_, count);
}

std::span<double> Column::extend_double(size_t count) {
  row_count_ += count;
  return extend_values(double_values_, count);
}

void Column::set_null(size_t row) {
  if (row >= null_flags_.size()) null_flags_.resize(row + 1);
  null_flags_[row] = 1;
}

void Column::reserve_rows(size_t row_count) {
  switch (physical_type_) {
    case PhysicalType::kInt64:
      return int64_values_.reserve(row_count);
    case PhysicalType::kDouble:
      return double_values_.reserve(row_count);
    case PhysicalType::kInt128:
      return int128_values_.reserve(row_count);
    case PhysicalType::kBytes:
      return end_offsets_.reserve(row_count);
  }
}

void Column::clear_rows() {
  row_count_ = 0;
  null_flags_.clear();
  int64_values_.clear();
  double_values_.clear();
  int128_values_.clear();
  end_offsets_.clear();
  bytes_.clear();
}

void Column::write_column(ByteWriter& writer) const {
  write_type(writer, type_);
  writer.write_varint(row_count_);
  writer.write_varint(null_flags_.size());
  writer.write_array<uint8_t>(null_flags_);
  // Only the arrays of the physical type are non-empty.
  writer.write_array<int64_t>(int64_values_);
  writer.write_array<double>(double_values_);
  writer.write_array<Int128>(int128_values_);
  writer.write_array<uint64_t>(end_offsets_);
  writer.write_raw(bytes_);
}

Column Column::read_column(ByteReader& reader) {
  Column column(read_type(reader));
  column.row_count_ = reader.read_count();
  read_array(reader, reader.read_count(), column.null_flags_);
  switch (column.physical_type_) {
    case PhysicalType::kInt64:
      read_array(reader, column.row_count_, column.int64_values_);
      break;
    case PhysicalType::kDouble:
      read_array(reader, column.row_count_, column.double_values_);
      break;
    case PhysicalType::kInt128:
      read_array(reader, column.row_count_, column.int128_values_);
      break;
    case PhysicalType::kBytes:
      read_array(reader, column.row_count_, column.end_offsets_);
      if (!std::ranges::is_sorted(column.end_offsets_)) reader.mark_failed();
      if (!column.end_offsets_.empty()) column.bytes_ = reader.read_raw(column.end_offsets_.back());
      break;
  }
  if (column.null_flags_.size() > column.row_count_) reader.mark_failed();
  if (reader.has_failed()) column.clear_rows();
  return column;
}

size_t get_size_bytes(const ColumnBatch& batch) {
  size_t size_bytes = 0;
  for (const Column& column : batch.columns) size_bytes += column.get_size_bytes();
  return size_bytes;
}

void write_column_batch(ByteWriter& writer, const ColumnBatch& batch) {
  writer.write_varint(batch.row_count);
  writer.write_varint(batch.columns.size());
  for (const Column& column : batch.columns) column.write_column(writer);
}

Result<ColumnBatch> read_column_batch(ByteReader& reader) {
  // A result may have more columns than a table, since expressions can repeat them.
  constexpr size_t kMaxBatchColumnCount = 10 * kMaxColumnCount;
  ColumnBatch batch{.row_count = reader.read_varint()};
  const size_t column_count = reader.read_count();
  if (column_count > kMaxBatchColumnCount) reader.mark_failed();
  if (!reader.has_failed()) batch.columns.reserve(column_count);
  while (batch.columns.size() < column_count && !reader.has_failed()) {
    batch.columns.push_back(Column::read_column(reader));
    if (batch.columns.back().get_row_count() != batch.row_count) reader.mark_failed();
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruption,
                      "read_column_batch: malformed batch: row_count={} column_count={}",
                      batch.row_count, column_count);
  }
  return batch;
}

}  // namespace nyala
