#include "exec/result/row_sorting.h"

#include <algorithm>
#include <numeric>

#include "exec/kernels/kernels.h"

namespace nyala::exec {
namespace {

std::weak_ordering compare_rows(const Column& column, const SortKey& key, size_t left,
                                size_t right) {
  const bool is_left_null = column.is_null(left);
  const bool is_right_null = column.is_null(right);
  if (is_left_null || is_right_null) {
    return key.has_nulls_first ? is_right_null <=> is_left_null : is_left_null <=> is_right_null;
  }
  if (key.is_descending) std::swap(left, right);
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      return column.get_int64(left) <=> column.get_int64(right);
    case PhysicalType::kDouble:
      return order_double(column.get_double(left)) <=> order_double(column.get_double(right));
    case PhysicalType::kInt128:
      return column.get_int128(left) <=> column.get_int128(right);
    case PhysicalType::kBytes:
      return column.get_bytes(left) <=> column.get_bytes(right);
  }
  std::unreachable();
}

}  // namespace

std::vector<uint32_t> find_first_rows(const ColumnBatch& batch, std::span<const SortKey> sort_keys,
                                      uint64_t limit) {
  const size_t result_count = std::min<uint64_t>(limit, batch.row_count);
  std::vector<uint32_t> rows(sort_keys.empty() ? result_count : batch.row_count);
  std::iota(rows.begin(), rows.end(), 0);
  if (sort_keys.empty()) return rows;
  const auto is_before = [&](uint32_t left, uint32_t right) {
    for (const SortKey& key : sort_keys) {
      const std::weak_ordering order =
          compare_rows(batch.columns[key.output_index], key, left, right);
      if (order != 0) return order < 0;
    }
    return left < right;
  };
  // A heap rejects most rows with one comparison, but is slow for those that it keeps.
  constexpr size_t kMinRowsPerHeapEntry = 64;
  const auto result_end = rows.begin() + static_cast<ptrdiff_t>(result_count);
  if (result_count * kMinRowsPerHeapEntry < rows.size()) {
    std::partial_sort(rows.begin(), result_end, rows.end(), is_before);
  } else {
    std::nth_element(rows.begin(), result_end, rows.end(), is_before);
    std::sort(rows.begin(), result_end, is_before);
  }
  rows.resize(result_count);
  return rows;
}

ColumnBatch make_empty_batch(std::span<const Type> types) {
  ColumnBatch batch;
  batch.columns.reserve(types.size());
  for (const Type type : types) batch.columns.emplace_back(type);
  return batch;
}

void append_rows(const ColumnBatch& source, std::span<const uint32_t> rows, ColumnBatch& target) {
  for (size_t index = 0; index < source.columns.size(); ++index) {
    Column& column = target.columns[index];
    if (target.row_count == 0) column.reserve_rows(rows.size());
    for (const uint32_t row : rows) column.append_value(source.columns[index].get_value(row));
  }
  target.row_count += rows.size();
}

}  // namespace nyala::exec
