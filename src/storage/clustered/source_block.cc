#include "storage/clustered/source_block.h"

#include <bitset>

#include "storage/block.h"
#include "storage/clustered/clustered_rows.h"

namespace nyala::storage {

Result<SourceBlock> SourceBlock::read_block(const BlockDirectory& directory, BlockRange block,
                                            std::span<const ColumnInfo* const> columns,
                                            size_t clustering_index) {
  SourceBlock source;
  source.columns_ = columns;
  source.cursor_ = directory.open_cursor(block, /*reads_all_keys=*/true);
  ASSIGN_OR_RETURN(const size_t row_count, source.cursor_->advance_block());
  if (row_count == 0) return source;
  ASSIGN_OR_RETURN(const uint64_t* visible_rows, source.cursor_->read_visible_rows());
  for (const ColumnInfo* column : columns) {
    ASSIGN_OR_RETURN(source.vectors_.emplace_back(), source.cursor_->read_column(column->id, {}));
  }
  source.keys_.reserve(row_count);
  for (RowPosition row = 0; row < row_count; ++row) {
    if (visible_rows != nullptr && !is_bit_set(visible_rows, row)) continue;
    ValueView value;
    source.read_value(clustering_index, row, value);
    if (const auto key = ClusteredRows::make_key(value, row)) source.keys_.push_back(*key);
  }
  return source;
}

// A returned variant would stall each call on store forwarding.
void SourceBlock::read_value(size_t column_index, size_t row, ValueView& value) const {
  const Vector& vector = vectors_[column_index];
  const PhysicalType type = columns_[column_index]->physical_type;
  const auto* data = static_cast<const char*>(vector.data);
  const auto read_element = [&]() -> uint64_t {
    if (vector.width == 0) return 0;
    return load_unaligned<uint64_t>(data + row * vector.width) & get_max_element(vector.width);
  };
  const auto read_integer = [&] {
    return static_cast<int64_t>(static_cast<uint64_t>(vector.base) +
                                vector.multiplier * read_element());
  };
  const bool is_plain = vector.encoding == VectorEncoding::kPlain;
  if (vector.null_bitmap != nullptr && is_bit_set(vector.null_bitmap, row)) {
    value = {};
  } else if (type == PhysicalType::kInt64) {
    value.emplace<int64_t>(read_integer());
  } else if (type == PhysicalType::kDouble) {
    value.emplace<double>(is_plain ? static_cast<const double*>(vector.data)[row]
                                   : static_cast<double>(read_integer()) / vector.divisor);
  } else if (type == PhysicalType::kInt128) {
    value.emplace<Int128>(load_unaligned<Int128>(data + row * sizeof(Int128)));
  } else {
    value.emplace<std::string_view>(is_plain
                                        ? static_cast<const std::string_view*>(vector.data)[row]
                                        : vector.dictionary.entries[read_element()]);
  }
}

void SourceBlock::prefetch_row(size_t row) const {
  for (const Vector& vector : vectors_) {
    __builtin_prefetch(static_cast<const char*>(vector.data) + row * vector.width);
  }
}

void SourceBlock::read_row(size_t row, std::span<ValueView> values) const {
  for (size_t index = 0; index < values.size(); ++index) read_value(index, row, values[index]);
}

size_t SourceBlock::estimate_distinct_count() const {
  std::bitset<256> hash_prefixes;
  for (const uint64_t key : keys_) hash_prefixes.set(key >> 56);
  return hash_prefixes.count();
}

SourceBlock::CopySize SourceBlock::measure_copy() const {
  CopySize size{.size_bytes = keys_.size() * (vectors_.size() + 1) * sizeof(int64_t)};
  for (size_t index = 0; index < vectors_.size(); ++index) {
    if (vectors_[index].encoding != VectorEncoding::kPlain) continue;
    for (const uint64_t key : keys_) {
      ValueView value;
      read_value(index, static_cast<RowPosition>(key), value);
      size.size_bytes += get_string_size(value);
      size.max_string_bytes = std::max(size.max_string_bytes, get_string_size(value));
    }
  }
  return size;
}

}  // namespace nyala::storage
