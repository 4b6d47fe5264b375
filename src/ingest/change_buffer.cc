#include "ingest/change_buffer.h"

#include "common/data/hidden_key.h"

namespace nyala {

std::string encode_key(const ColumnBatch& rows, const Table& table, size_t row) {
  std::string key;
  append_row_key(key, rows, get_primary_key(table.schema).size(), row);
  return key;
}

std::optional<int64_t> ChangeGroup::find_version(size_t row) const {
  const Schema& schema = table->schema;
  const auto& [spec, rows] = batch;
  const auto entry =
      std::ranges::find(spec.assignments, schema.version_column, &Assignment::column);
  if (entry == spec.assignments.end()) return std::nullopt;
  return rows.columns[schema.key_columns.size() + (entry - spec.assignments.begin())].get_int64(
      row);
}

Result<void> ChangeBuffer::add_row(RowBuilder& row, uint32_t source_index) {
  ASSIGN_OR_RETURN(const std::string_view key, row.finish_row());
  RowGrouper::GroupList new_groups;
  // A row that can be too large has its own group, so that a RejectedRow identifies it.
  RowGrouper::GroupList& candidates =
      row.counted_bytes_ != 0 ? new_groups : groups_by_shape_[row.table_.get()][row.shape_];
  WriteSpec spec;
  if (candidates.empty()) {
    ASSIGN_OR_RETURN(spec, row.make_spec());
  }
  const size_t group_index =
      closed_group_count_ +
      grouper_.assign_group(candidates, hash_bytes(key) + row.table_->id.value);
  if (group_index == groups_.size()) {
    if (candidates.size() > 1) spec = groups_[closed_group_count_ + candidates.front()].batch.spec;
    ChangeGroup& group =
        groups_.emplace_back(row.table_, WriteBatch{std::move(spec)}, row.requires_existing_row());
    group.column_indexes = row.key_indexes_;
    for (size_t index = 0; index < row.cells_.size(); ++index) {
      if (row.has_value(index) && !row.cells_[index].is_key) group.column_indexes.push_back(index);
    }
    group.batch.rows.columns.reserve(group.column_indexes.size());
    for (const size_t index : group.column_indexes)
      group.batch.rows.columns.emplace_back(row.schema_.columns[index].type);
  }
  ChangeGroup& group = groups_[group_index];
  auto column = group.batch.rows.columns.begin();
  for (const size_t index : group.column_indexes) {
    const ValueView& value = row.cells_[index].value;
    column++->append_value(value);
    const auto* bytes = std::get_if<std::string_view>(&value);
    size_bytes_ += sizeof(int64_t) + (bytes == nullptr ? 0 : bytes->size());
  }
  group.source_indexes.push_back(source_index);
  ++group.batch.rows.row_count;
  ++row_count_;
  return {};
}

void ChangeBuffer::append_changes(ChangeBuffer later_changes) {
  std::ranges::move(later_changes.groups_, std::back_inserter(groups_));
  row_count_ += later_changes.row_count_;
  size_bytes_ += later_changes.size_bytes_;
  closed_group_count_ = groups_.size();
  groups_by_shape_.clear();
  grouper_ = {};
}

}  // namespace nyala
