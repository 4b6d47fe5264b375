#include "client/write/write_rerouter.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/write/row_selection.h"
#include "client/write/sql_values.h"
#include "client/write/write_pipeline.h"
#include "common/data/hidden_key.h"

namespace nyala::client_internal {
namespace {

bool is_failed(RowOutcome outcome) {
  return outcome == RowOutcome::kNotApplied || outcome == RowOutcome::kUnknown;
}

/// Returns the rows that are kNotApplied. Returns no batch if an outcome is kUnknown, or if a later
/// row with the key of one of them was executed.
std::vector<WriteBatch> select_unapplied_rows(const Table& table,
                                              std::span<const WriteBatch> batches,
                                              std::span<const RowOutcome> outcomes) {
  if (std::ranges::contains(outcomes, RowOutcome::kUnknown)) return {};
  // Rows that get new keys can be applied in any order.
  const bool has_keys = !lacks_hidden_keys(table.schema, batches);
  const auto normalized = has_keys ? normalize_sql_values(table.sql_rules, table.schema, batches)
                                   : std::vector<WriteBatch>();
  if (!normalized) return {};
  std::vector<WriteBatch> selection;
  absl::flat_hash_set<std::string> unapplied_keys;
  auto outcome = outcomes.begin();
  for (size_t index = 0; index < batches.size(); ++index) {
    const WriteBatch& batch = batches[index];
    const OperationEncoder encoder(normalized->empty() ? batch : (*normalized)[index]);
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < batch.rows.row_count; ++row, ++outcome) {
      if (*outcome == RowOutcome::kNotApplied) {
        unapplied_keys.emplace(encoder.get_key(row));
        rows.push_back(row);
      } else if (has_keys && unapplied_keys.contains(encoder.get_key(row))) {
        return {};
      }
    }
    if (!rows.empty()) selection.push_back({batch.spec, select_rows(batch.rows, rows)});
  }
  return selection;
}

/// Replaces the failed rows of `result`. Without `has_all_rows`, `retry` has only those.
void merge_result(const WriteResult& retry, bool has_all_rows, WriteResult& result) {
  size_t failed_count = 0;
  for (size_t row = 0; row < result.outcomes.size(); ++row) {
    if (!is_failed(result.outcomes[row])) continue;
    const size_t retry_row = has_all_rows ? row : failed_count++;
    result.outcomes[row] = retry.outcomes[retry_row];
    if (!result.commit_timestamps.empty())
      result.commit_timestamps[row] = retry.commit_timestamps[retry_row];
    result.was_already_delivered |=
        retry.was_already_delivered && result.outcomes[row] == RowOutcome::kSkipped;
  }
  result.max_commit_timestamp = std::max(result.max_commit_timestamp, retry.max_commit_timestamp);
  result.error = std::ranges::any_of(result.outcomes, is_failed) ? retry.error : std::nullopt;
}

}  // namespace

WriteRerouter::WriteRerouter(BlockingClient& client, WriteSession& session,
                             const TableHandle& table)
    : client_(client),
      session_(session),
      requested_table_(table),
      table_(client.get_async_client().get_newest_table(table)),
      state_(find_session_state(session)),
      initial_request_count_(state_ ? state_->request_count : 0) {}

bool WriteRerouter::has_removed_range() const {
  if (!table_->partition_schema.range_key_index) return false;
  const TableHandle newest = client_.get_async_client().get_newest_table(table_);
  absl::flat_hash_set<TabletId> tablet_ids;
  for (const TabletRoute& route : newest->tablets) tablet_ids.insert(route.origin_id);
  return std::ranges::any_of(table_->tablets, [&](const TabletRoute& route) {
    return !tablet_ids.contains(route.origin_id);
  });
}

void WriteRerouter::reroute_rows(std::span<const WriteBatch> batches, size_t submission_count,
                                 WriteOptions options, WriteResult& result) {
  if (!result.error || result.error->code != ErrorCode::kSchemaMismatch || state_ == nullptr ||
      state_->request_count != initial_request_count_ + submission_count) {
    return;
  }
  if (!has_removed_range() &&
      !has_changed_type(*table_, *client_.get_async_client().get_newest_table(table_),
                        list_written_columns(table_->schema, batches))) {
    return;
  }
  std::vector<WriteBatch> unapplied_batches;
  if (!state_->is_restartable) {
    unapplied_batches = select_unapplied_rows(*table_, batches, result.outcomes);
    if (unapplied_batches.empty()) return;
    batches = unapplied_batches;
  } else if (!options.sequence) {
    options.sequence = (state_->next_sequence - 1) / kMaxPartCount;
  }
  // Unlike BlockingClient::submit_write, this runs no callback that could submit first.
  std::optional<WriteResult> retry;
  const Result<OperationId> id =
      session_.submit_write(requested_table_, batches, options,
                            [&retry](WriteResult value) { retry = std::move(value); });
  if (!id) return;
  while (!client_.wait_until([&] { return retry.has_value(); }))
    client_.get_async_client().cancel_operation(*id);
  merge_result(*retry, state_->is_restartable, result);
}

}  // namespace nyala::client_internal
