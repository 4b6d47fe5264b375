#include "interchange/arrow/write_splitting.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

/// Returns the keys of `rows`, and the assignments for which `is_selected(index)` is true.
WriteBatch select_cells(const WriteBatch& batch, size_t key_column_count,
                        std::span<const uint32_t> rows, const auto& is_selected) {
  WriteBatch selection{{.kind = batch.spec.kind}, {.row_count = rows.size()}};
  for (size_t index = 0; index < batch.rows.columns.size(); ++index) {
    if (index >= key_column_count) {
      if (!is_selected(index - key_column_count)) continue;
      selection.spec.assignments.push_back(batch.spec.assignments[index - key_column_count]);
    }
    selection.rows.columns.push_back(select_rows(batch.rows.columns[index], rows));
  }
  return selection;
}

size_t get_value_bytes(const Column& column, size_t row) {
  return column.get_byte_data().empty() ? 0 : column.get_bytes(row).size();
}

}  // namespace

uint32_t RowGrouper::assign_group(GroupList& groups, uint64_t key_hash) {
  uint32_t& key_group = last_group_by_key_[key_hash];
  const auto group = std::ranges::lower_bound(groups, key_group);
  key_group = group == groups.end() ? groups.emplace_back(group_count_++) : *group;
  return key_group;
}

Column select_rows(const Column& column, std::span<const uint32_t> rows) {
  Column selected(column.get_type());
  selected.reserve_rows(rows.size());
  const auto append_rows = [&](auto get_value, auto append_value) {
    for (const uint32_t row : rows) {
      column.is_null(row) ? selected.append_null()
                          : (selected.*append_value)((column.*get_value)(row));
    }
  };
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      append_rows(&Column::get_int64, &Column::append_int64);
      break;
    case PhysicalType::kDouble:
      append_rows(&Column::get_double, &Column::append_double);
      break;
    case PhysicalType::kInt128:
      append_rows(&Column::get_int128, &Column::append_int128);
      break;
    case PhysicalType::kBytes:
      append_rows(&Column::get_bytes, &Column::append_bytes);
  }
  return selected;
}

std::vector<WriteBatch> split_by_presence(const WriteBatch& batch, size_t key_column_count,
                                          std::span<const std::vector<bool>* const> presence) {
  std::vector<std::vector<uint32_t>> groups;
  absl::flat_hash_map<std::vector<bool>, RowGrouper::GroupList> groups_by_columns;
  RowGrouper grouper;
  std::vector<bool> columns(presence.size());
  std::string key;
  for (uint32_t row = 0; row < batch.rows.row_count; ++row) {
    for (size_t index = 0; index < presence.size(); ++index)
      columns[index] = (*presence[index])[row];
    key.clear();
    append_row_key(key, batch.rows, key_column_count, row);
    const size_t group = grouper.assign_group(groups_by_columns[columns], hash_bytes(key));
    if (group == groups.size()) groups.emplace_back();
    groups[group].push_back(row);
  }
  std::vector<WriteBatch> batches;
  for (const std::vector<uint32_t>& rows : groups) {
    batches.push_back(select_cells(batch, key_column_count, rows,
                                   [&](size_t index) { return (*presence[index])[rows[0]]; }));
  }
  return batches;
}

std::vector<WriteBatch> split_oversized_rows(WriteBatch batch, size_t key_column_count) {
  std::vector<WriteBatch> batches(1);
  const auto values = std::span(batch.rows.columns).subspan(key_column_count);
  std::vector<bool> is_oversized(batch.rows.row_count);
  const uint32_t row_count = get_size_bytes(batch.rows) > kMaxRowBytes ? batch.rows.row_count : 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    size_t row_bytes = 0;
    for (const Column& column : values) row_bytes += get_value_bytes(column, row);
    is_oversized[row] = row_bytes > kMaxRowBytes;
    for (size_t index = 0; is_oversized[row] && index < values.size(); ++index) {
      if (get_value_bytes(values[index], row) == 0) continue;
      WriteBatch& update = batches.emplace_back(select_cells(
          batch, key_column_count, {&row, 1}, [&](size_t other) { return other == index; }));
      update.spec.kind = OperationKind::kUpdate;
      update.spec.allows_oversized_row = true;
    }
  }
  for (Column& column : values) {
    if (batches.size() == 1 || column.get_byte_data().empty()) continue;
    Column shortened(column.get_type());
    for (size_t row = 0; row < column.get_row_count(); ++row) {
      // A UUID cannot be empty.
      const bool is_kept =
          !is_oversized[row] || column.is_null(row) || column.get_type().kind == TypeKind::kUuid;
      shortened.append_value(is_kept ? column.get_value(row) : std::string_view());
    }
    column = std::move(shortened);
  }
  batches[0] = std::move(batch);
  return batches;
}

}  // namespace nyala
