#include "master/membership/stop_approval.h"

#include <ranges>

namespace nyala {

Result<void> check_remaining_majorities(const Catalog& catalog,
                                        const pb::SetServerModeRequest& request) {
  if (!request.requires_majority() && !request.approves_stop()) return {};
  for (const pb::TabletRecord& tablet : catalog.get_tablets() | std::views::values) {
    if (tablet.is_dropped()) continue;
    bool is_affected = false;
    size_t voter_count = 0;
    size_t remaining_count = 0;
    for (const pb::Member& member : tablet.membership().members()) {
      const auto server = catalog.get_servers().find({member.server_id()});
      voter_count += !member.is_learner();
      if (member.is_learner() || server == catalog.get_servers().end()) continue;
      const bool is_selected = server->second.address() == request.address();
      is_affected |= is_selected;
      remaining_count += !is_selected && !server->second.is_stop_approved();
    }
    if (!is_affected) continue;
    const pb::TableDefinition& table = catalog.get_tables().at({tablet.table_id()}).definition();
    if (table.replication_factor() <= 2) {
      return make_error(ErrorCode::kInvalidArgument,
                        "table \"{}\" has replication_factor={}, and is unavailable while {} is "
                        "down: decommission the server, or pass --no-wait to accept that",
                        table.name(), table.replication_factor(), request.address());
    }
    if (request.approves_stop() && 2 * remaining_count <= voter_count) {
      return make_error(ErrorCode::kConflict, "tablet_id={} needs another server in maintenance",
                        tablet.tablet_id());
    }
  }
  return {};
}

}  // namespace nyala
