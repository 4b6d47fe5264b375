#include "master/membership/stop_approval.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

enum class StopEffect : uint8_t { kNone, kKeepsMajority, kLosesMajority };

/// Returns the effect of stopping the server at `address` with those that may be stopped already.
StopEffect assess_stop(const Catalog& catalog, const pb::Membership& membership,
                       const std::string& address) {
  bool is_affected = false;
  size_t remaining_count = 0;
  for (const pb::Member& member : membership.members()) {
    const auto server = catalog.get_servers().find({member.server_id()});
    if (member.is_learner() || server == catalog.get_servers().end()) continue;
    const bool is_selected = server->second.address() == address;
    is_affected |= is_selected;
    remaining_count += !is_selected && !server->second.is_stop_approved();
  }
  if (!is_affected) return StopEffect::kNone;
  return 2 * remaining_count > count_voters(membership) ? StopEffect::kKeepsMajority
                                                        : StopEffect::kLosesMajority;
}

Result<void> check_timestamp_majority(const Catalog& catalog,
                                      const pb::SetServerModeRequest& request) {
  if (assess_stop(catalog, catalog.get_timestamp_tablet().membership(), request.address()) !=
      StopEffect::kLosesMajority) {
    return {};
  }
  const auto server_count =
      std::ranges::count_if(catalog.get_servers() | std::views::values, is_server_permanent);
  if (server_count <= 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "with {} tablet servers, the timestamp tablet and all tables are unavailable "
                      "while {} is down: add a server, or pass --no-wait to accept that",
                      server_count, request.address());
  }
  if (!request.approves_stop()) return {};
  return make_error(ErrorCode::kConflict,
                    "the timestamp tablet needs another server in maintenance");
}

}  // namespace

Result<void> check_remaining_majorities(const Catalog& catalog,
                                        const pb::SetServerModeRequest& request) {
  if (!request.requires_majority() && !request.approves_stop()) return {};
  for (const pb::TabletRecord& tablet : catalog.get_tablets() | std::views::values) {
    if (tablet.is_dropped()) continue;
    const StopEffect effect = assess_stop(catalog, tablet.membership(), request.address());
    if (effect == StopEffect::kNone) continue;
    const pb::TableDefinition& table = catalog.get_tables().at({tablet.table_id()}).definition();
    if (table.replication_factor() <= 2) {
      return make_error(ErrorCode::kInvalidArgument,
                        "table \"{}\" has replication_factor={}, and is unavailable while {} is "
                        "down: decommission the server, or pass --no-wait to accept that",
                        table.name(), table.replication_factor(), request.address());
    }
    if (request.approves_stop() && effect == StopEffect::kLosesMajority) {
      return make_error(ErrorCode::kConflict, "tablet_id={} needs another server in maintenance",
                        tablet.tablet_id());
    }
  }
  return check_timestamp_majority(catalog, request);
}

}  // namespace nyala
