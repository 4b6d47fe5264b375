#include "exec/view/row_block.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <atomic>

#include "exec/kernels/row_set.h"

namespace nyala::exec {
namespace {

/// Storage counts its IDs from 1, and get_first_dictionary_id has the highest bit.
uint64_t allocate_dictionary_id() {
  static std::atomic<uint64_t> next_id = uint64_t{1} << 62;
  return next_id++;
}

}  // namespace

RowBlock::RowBlock(std::span<const ColumnId> column_ids, ColumnBatch rows, Updates updates)
    : rows_(std::move(rows)),
      columns_(column_ids.size()),
      updates_(std::move(updates)),
      size_bytes_(nyala::get_size_bytes(rows_) +
                  (1 + updates_.differences.size()) * sizeof(Bitmap) +
                  columns_.size() * (sizeof(Column) + sizeof(PreparedColumn))) {
  for (size_t index = 0; index < columns_.size(); ++index) {
    columns_[index].id = column_ids[index];
    prepare_column(rows_.columns[index], columns_[index]);
  }
}

size_t RowBlock::find_index(ColumnId id) const {
  return std::ranges::find(columns_, id, &PreparedColumn::id) - columns_.begin();
}

void RowBlock::find_effective_rows(std::span<const ColumnId> columns, Bitmap& rows) const {
  std::ranges::transform(updates_.rows, rows.begin(), std::bit_not());
  if (updates_.differences.empty()) return;
  for (const ColumnId id : columns) {
    std::ranges::transform(rows, updates_.differences[find_index(id)], rows.begin(), std::bit_or());
  }
}

void RowBlock::prepare_column(const Column& source, PreparedColumn& column) {
  const size_t row_count = rows_.row_count;
  Vector& vector = column.vector;
  const auto store_elements = [&]<class Element>(std::span<const Element> values) {
    const size_t word_count = (values.size_bytes() + kVectorPaddingBytes) / sizeof(uint64_t) + 1;
    column.elements = std::make_unique<uint64_t[]>(word_count);
    vector.data = std::memcpy(column.elements.get(), values.data(), values.size_bytes());
    size_bytes_ += word_count * sizeof(uint64_t);
  };
  if (source.has_nulls()) {
    column.null_bitmap.resize(count_words(row_count) + kVectorPaddingBytes / sizeof(uint64_t));
    for (size_t row = 0; row < row_count; ++row) {
      if (source.is_null(row)) set_bit(column.null_bitmap.data(), row);
    }
    vector.null_bitmap = column.null_bitmap.data();
  }
  vector.encoding = VectorEncoding::kPlain;
  switch (get_physical_type(source.get_type())) {
    case PhysicalType::kInt64:
      for (size_t row = 0; row < row_count; ++row) {
        const int64_t value = source.get_int64(row);
        if (!source.is_null(row)) column.bounds.include_bounds({value, value});
      }
      vector.encoding = VectorEncoding::kFrameOfReference;
      vector.width = sizeof(int64_t);
      return store_elements(source.get_int64_values());
    case PhysicalType::kDouble:
      return store_elements(source.get_double_values());
    case PhysicalType::kInt128:
      return store_elements(source.get_int128_values());
    case PhysicalType::kBytes:
      break;
  }
  absl::flat_hash_map<std::string_view, uint16_t> codes_by_string;
  std::vector<uint16_t> codes(row_count);
  for (size_t row = 0; row < row_count; ++row) {
    const auto [entry, is_new] =
        codes_by_string.try_emplace(source.get_bytes(row), column.entries.size());
    if (is_new) column.entries.push_back(entry->first);
    codes[row] = entry->second;
  }
  const size_t entry_count = column.entries.size();
  column.entries.resize(entry_count + kVectorPaddingBytes / sizeof(std::string_view));
  size_bytes_ += column.entries.capacity() * sizeof(std::string_view);
  vector.encoding = VectorEncoding::kDictionary;
  vector.width = sizeof(uint16_t);
  vector.dictionary = {allocate_dictionary_id(), std::span(column.entries).first(entry_count)};
  store_elements(std::span<const uint16_t>(codes));
}

BlockStatistics RowBlockCursor::get_statistics(ColumnId column) {
  BlockStatistics statistics{.may_have_nulls = block_.get_column(column).has_nulls()};
  if (const Bounds bounds = block_.get_bounds(column); !bounds.is_empty()) {
    statistics.min = bounds.min;
    statistics.max = bounds.max;
  }
  return statistics;
}

}  // namespace nyala::exec
