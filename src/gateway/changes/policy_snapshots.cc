#include "gateway/changes/policy_snapshots.h"

#include <algorithm>

#include "gateway/backend_client.h"
#include "gateway/changes/policy_tables.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {
namespace {

bool has_changes(const TableHandle& table, Timestamp since, Timestamp until) {
  if (since >= until) return false;
  BlockingClient& client = get_backend_client();
  const std::unique_ptr<Scanner> scanner = client.open_scanner(
      table, {}, {.snapshot = Snapshot{until}, .changes = ChangeSelection{since}});
  while (true) {
    Result<std::optional<ColumnBatch>> batch = client.read_batch(*scanner);
    if (!batch && batch.error().code == ErrorCode::kSnapshotTooOld) {
      throw SqlError{.sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
                     .message = fmt::format("a policy reads table {}, whose history is gone: {}",
                                            table->name, batch.error().message),
                     .hint =
                         "Open the batches of a consumer in SQL under this role, or raise the "
                         "history_window of that table."};
    }
    const std::optional<ColumnBatch> rows = get_or_throw(std::move(batch));
    if (!rows) return false;
    if (rows->row_count > 0) return true;
  }
}

}  // namespace

PolicySnapshots choose_policy_snapshots(Relation relation, Timestamp since, Timestamp until) {
  const PolicyTables policy = find_policy_tables(relation);
  const auto has_any_changes = [&](Timestamp start, Timestamp end) {
    return policy.has_dynamic_sql || std::ranges::any_of(policy.tables, [&](const auto& table) {
             return has_changes(table, start, end);
           });
  };
  // The owner has written the policies, and so decides which functions they call.
  PolicySnapshots snapshots{.since = since && has_any_changes(since, until) ? since : until,
                            .until = until,
                            .chooser_id = relation->rd_rel->relowner};
  if (policy.tables.empty()) return snapshots;
  BlockingClient& client = get_backend_client();
  if (snapshots.since == until) {
    // The latest snapshot backdates no SECURITY DEFINER function, whoever owns it.
    std::vector<SnapshotTarget> targets;
    for (const TableHandle& table : policy.tables) targets.push_back({table});
    const Timestamp latest = get_or_throw(client.get_latest_snapshot(targets)).timestamp;
    if (!has_any_changes(until, latest)) {
      snapshots.since = snapshots.until = std::max(latest, until);
      snapshots.chooser_id = InvalidOid;
    }
  } else {
    snapshots.leases.push_back(client.schedule_lease(policy.tables, since));
  }
  snapshots.leases.push_back(client.schedule_lease(policy.tables, snapshots.until));
  return snapshots;
}

}  // namespace nyala
