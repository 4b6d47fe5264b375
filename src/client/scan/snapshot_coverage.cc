#include "client/scan/snapshot_coverage.h"

#include <algorithm>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

Result<void> check_name_reuse(const Table& table, Timestamp snapshot) {
  if (snapshot >= table.name_reuse_time) return {};
  return make_error(ErrorCode::kSnapshotTooOld,
                    "table \"{}\" or one of its columns took another's name after the snapshot: "
                    "snapshot={} name_reuse_time={}",
                    table.name, snapshot, table.name_reuse_time);
}

}  // namespace

// A range that was added after the snapshot has neither confirmed nor leased it, and need not: the
// confirmation of any older tablet, at a clock below the addition, shows that it did not exist yet.
void skip_later_tablets(const TableRoutes& routes, const Snapshot& snapshot, TabletList& tablets) {
  if (snapshot.last_tablet_ids && snapshot.last_tablet_ids->contains(routes.table->id)) {
    tablets = tablets.exclude_tablets([&](const RemoteTablet* tablet) {
      return snapshot.is_later_tablet(routes.table->id, tablet->origin_id);
    });
  }
  if (snapshot.timestamp > tablets.get_last_creation_timestamp()) return;
  const auto is_later = [&](const RemoteTablet* tablet) {
    return tablet->is_empty_at(snapshot.timestamp);
  };
  const auto is_confirmed = [&](const auto& tablet) {
    return !snapshot.confirmed_tablets ||
           std::ranges::binary_search(*snapshot.confirmed_tablets, tablet->origin_id);
  };
  if (std::ranges::any_of(tablets, is_later) && std::ranges::any_of(routes.tablets, is_confirmed)) {
    tablets = tablets.exclude_tablets(is_later);
  }
}

Result<void> check_snapshot_coverage(const Context& context, const Table& requested_table,
                                     const TableRoutes& routes, const Snapshot& snapshot,
                                     std::span<RemoteTablet* const> tablets,
                                     bool ignores_removed_ranges) {
  const Table& table = *routes.table;
  if (snapshot.timestamp < table.earliest_snapshot && !ignores_removed_ranges) {
    return make_error(ErrorCode::kSnapshotTooOld,
                      "the table was created, was truncated or lost a range after the snapshot: "
                      "snapshot={} earliest_snapshot={}",
                      snapshot.timestamp, table.earliest_snapshot);
  }
  // A gateway resolves names in its own catalog.
  if (!context.options.get_gateway_generation)
    RETURN_IF_ERROR(check_name_reuse(requested_table, snapshot.timestamp));
  if (!snapshot.confirmed_tablets) return {};
  for (const RemoteTablet* tablet : tablets) {
    if (!std::ranges::binary_search(*snapshot.confirmed_tablets, tablet->origin_id)) {
      return make_error(ErrorCode::kSnapshotNotConfirmed,
                        "the snapshot does not cover tablet {}: snapshot={}", tablet->id,
                        snapshot.timestamp);
    }
  }
  return {};
}

Result<void> check_populated_state(const Context& context, const TableRoutes& routes) {
  // A gateway has the state in its own catalog.
  if (!routes.table->sql_rules.is_unpopulated_view || context.options.ignores_sql_rules ||
      context.options.get_gateway_generation) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "materialized view \"{}\" has not been populated: run REFRESH MATERIALIZED VIEW",
      routes.table->name);
}

Result<void> check_change_interval(const Context& context, const Table& requested_table,
                                   const TableRoutes& routes, const ScanOptions& options,
                                   Timestamp until) {
  const Timestamp since = options.changes->since;
  if (since > until) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the changes would start after their end: since={} until={}", since, until);
  }
  if (!since) return {};
  RETURN_IF_ERROR(check_snapshot_coverage(context, requested_table, routes, {since}, {},
                                          options.ignores_removed_ranges));
  // Unlike a historical read, a change scan returns the current columns and labels.
  RETURN_IF_ERROR(check_name_reuse(*routes.table, since));
  // A gateway has the history of its own catalog.
  if (context.options.get_gateway_generation || since >= routes.table->enum_rename_time) return {};
  return make_error(ErrorCode::kSnapshotTooOld,
                    "an enum value of table \"{}\" was renamed after the snapshot: snapshot={} "
                    "enum_rename_time={}",
                    routes.table->name, since, routes.table->enum_rename_time);
}

}  // namespace nyala::client_internal
