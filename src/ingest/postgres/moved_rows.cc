#include "ingest/postgres/moved_rows.h"

#include <algorithm>

#include "common/data/key_encoding.h"
#include "ingest/postgres/schema_changes.h"

namespace nyala {
namespace {

constexpr size_t kMinLookupRowCount = 8;
constexpr size_t kMaxLookupRowCount = 1024;
constexpr size_t kLookupBytes = 16 << 20;

}  // namespace

bool has_unchanged_values(const Tuple& tuple) {
  return std::ranges::contains(tuple, TupleValue::Kind::kUnchanged, &TupleValue::kind);
}

void MovedRows::record_deletion(const std::string& key) {
  if (const auto row = rows_.find(key); row != rows_.end()) row->second = {};
}

void MovedRows::record_write(const std::string& old_key, const Tuple& old_tuple,
                             const std::string& key, Tuple& tuple) {
  Row previous;
  if (const auto row = rows_.find(old_key); row != rows_.end()) std::swap(previous, row->second);
  for (size_t index = 0; index < previous.values.size(); ++index) {
    if (tuple[index].kind == TupleValue::Kind::kUnchanged) tuple[index] = previous.values[index];
  }
  const auto row = rows_.find(key);
  if (row == rows_.end()) return;
  if (previous.origin.empty() && key != old_key) previous.origin = old_tuple;
  row->second = {tuple, has_unchanged_values(tuple) ? std::move(previous.origin) : Tuple()};
}

Result<void> MovedRows::stage_stored_values(ChangeSink& sink, TargetTable& target) const {
  std::vector<const Row*> rows;
  for (const auto& [key, row] : rows_) {
    if (!row.origin.empty()) rows.push_back(&row);
  }
  size_t row_count = kMinLookupRowCount;
  for (std::span remaining_rows(rows); !remaining_rows.empty();) {
    row_count = std::min(row_count, remaining_rows.size());
    ASSIGN_OR_RETURN(const size_t size_bytes,
                     stage_rows(sink, target, remaining_rows.first(row_count)));
    remaining_rows = remaining_rows.subspan(row_count);
    row_count = std::clamp(size_bytes < kLookupBytes ? 2 * row_count : row_count / 2,
                           kMinLookupRowCount, kMaxLookupRowCount);
  }
  return {};
}

Result<size_t> MovedRows::stage_rows(ChangeSink& sink, TargetTable& target,
                                     std::span<const Row* const> rows) {
  // Deletions of distinct keys form one batch, which has only the key columns.
  ChangeBuffer origins;
  for (const Row* row : rows)
    RETURN_IF_ERROR(target.add_row(origins, OperationKind::kDelete, row->origin));
  const ColumnBatch& keys = origins.get_groups().front().batch.rows;
  absl::flat_hash_map<std::string, const Row*> rows_by_origin;
  for (size_t index = 0; index < keys.row_count; ++index) {
    std::string key;
    append_row_key(key, keys, keys.columns.size(), index);
    rows_by_origin[key] = rows[index];
  }

  const std::vector<ColumnId> column_ids = target.list_column_ids();
  ASSIGN_OR_RETURN(const ScanResult stored, sink.retry_operation([&] {
    return sink.get_client().get_rows(target.get_table(), keys, column_ids);
  }));
  ChangeBuffer updates;
  for (const ColumnBatch& batch : stored.batches) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      std::string key;
      for (const ColumnId id : target.get_table()->schema.key_columns) {
        const size_t index = std::ranges::find(column_ids, id) - column_ids.begin();
        append_key_column(key, batch.columns[index].get_value(row));
      }
      RETURN_IF_ERROR(
          target.add_stored_values(updates, rows_by_origin.at(key)->values, batch, row));
    }
  }
  if (updates.get_row_count() != rows.size()) {
    return std::unexpected(make_schema_error(
        target.get_source(), "it has updated the key of a row that its table in Nyala lacks"));
  }
  RETURN_IF_ERROR(sink.stage_changes(updates));
  return updates.get_size_bytes();
}

}  // namespace nyala
