#include "gateway/transaction/row_checks.h"

#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/row_locks.h"

namespace nyala {
namespace {

constexpr size_t kMaxBatchBytes = 4 << 20;

}  // namespace

RowChecks::RowChecks(const Schema& schema, const TableHandle& table,
                     std::span<const ColumnId> columns, CheckSink sink)
    : schema_(schema), is_enabled_(table != nullptr), sink_(std::move(sink)) {
  versions_.spec.checks_locks = are_row_locks_checked();
  for (const ColumnId id : columns) {
    // No other transaction can write a column that this one added.
    if (!is_enabled_ || schema.is_key_column(id) || table->schema.find_column(id) == nullptr) {
      continue;
    }
    column_indexes_.push_back(schema.find_column(id) - schema.columns.data());
    values_.spec.assignments.push_back({.column = id,
                                        .update_action = UpdateAction::kKeep,
                                        .sets_on_insert = false,
                                        .guard = VersionGuard::kUnchanged});
  }
}

std::string RowChecks::describe_values(const std::optional<Row>& row) const {
  std::string description(row ? 1 : 0, '\1');
  if (!row) return description;
  ByteWriter writer(description);
  for (const size_t index : column_indexes_) {
    writer.write_fixed(static_cast<uint32_t>(index));
    write_value(writer, view_value((*row)[index]));
  }
  return description;
}

void RowChecks::append_check(CheckBatch& batch, std::string_view key, const Row* row) {
  if (!is_enabled_) return;
  std::vector<Column>& columns = batch.rows.columns;
  if (columns.empty()) {
    for (const ColumnId id : schema_.key_columns)
      columns.emplace_back(schema_.find_column(id)->type);
    for (const Assignment& assignment : batch.spec.assignments) {
      columns.emplace_back(schema_.find_column(assignment.column)->type);
    }
  }
  auto column = columns.begin();
  for (const Value& value : decode_row_key(schema_, key)) column++->append_value(view_value(value));
  batch.size_bytes += key.size() + columns.size() * sizeof(int64_t);
  for (size_t index = 0; row != nullptr && index < column_indexes_.size(); ++index) {
    const Value& value = (*row)[column_indexes_[index]];
    column++->append_value(view_value(value));
    if (const auto* bytes = std::get_if<std::string>(&value)) batch.size_bytes += bytes->size();
  }
  ++batch.rows.row_count;
  if (batch.size_bytes >= kMaxBatchBytes) flush_batch(batch);
}

void RowChecks::check_values(std::string_view key, const std::optional<Row>& row) {
  append_check(row ? values_ : absences_, key, row ? &*row : nullptr);
}

void RowChecks::check_version(std::string_view key, Timestamp timestamp) {
  Timestamp& shared_timestamp = versions_.spec.unchanged_since;
  shared_timestamp =
      versions_.rows.row_count == 0 ? timestamp : std::min(shared_timestamp, timestamp);
  append_check(versions_, key, nullptr);
}

void RowChecks::add_conflict(std::string_view key) { append_check(conflicts_, key, nullptr); }

void RowChecks::flush_batch(CheckBatch& batch) {
  if (batch.rows.row_count == 0) return;
  batch.size_bytes = 0;
  sink_({batch.spec, std::exchange(batch.rows, {})}, batch.allowed_outcomes);
}

void RowChecks::flush_checks() {
  for (CheckBatch* batch : {&values_, &absences_, &versions_, &conflicts_}) flush_batch(*batch);
}

}  // namespace nyala
