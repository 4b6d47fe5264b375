// The part of Catalog that concerns tablet servers: their records, the fence record, and the
// timestamp tablet.
#include <algorithm>

#include "common/limits.h"
#include "master/catalog/catalog.h"
#include "master/catalog/catalog_features.h"
#include "master/membership/stop_approval.h"
#include "protocol/fence_record.h"
#include "server/identity/stale_disk_detector.h"

namespace nyala {
namespace {

void mark_abandoned(pb::ServerRecord& server) {
  server.set_is_replaced(true);
  server.mutable_claim()->set_incarnation(UINT64_MAX);
}

}  // namespace

Result<void> Catalog::register_server(const pb::RegisterServerRequest& request) {
  const ServerId server_id{request.claim().server_id()};
  const auto known = servers_.find(server_id);
  const bool is_new = known == servers_.end();
  // Recovered masters can know of an abandonment only from the fence record.
  if ((!is_new && is_claim_stale(known->second.claim(), request.claim())) ||
      get_min_registration_epoch(get_fence(), server_id) == kAbandonedEpoch) {
    return make_error(ErrorCode::kConflict, "the disk is outdated");
  }
  pb::ServerRecord& server = servers_[server_id];
  // A repeated request must not fence the process that has the first response.
  if (server.claim().incarnation() != request.claim().incarnation()) {
    server.clear_is_stop_approved();
    if (request.is_takeover() && !is_new) fence_server(server);
  }
  *server.mutable_claim() = request.claim();
  server.set_address(request.address());
  server.set_http_address(request.http_address());
  server.set_rack(request.rack());
  server.set_is_replaced(false);
  server.set_is_declared_lost(false);
  for (auto& [other_id, other] : servers_) {
    if (other.address() == request.address()) other.set_has_lost_address(other_id != server_id);
  }
  // Known servers that exchange addresses replace nobody.
  if (!is_new) return {};
  for (auto& [other_id, other] : servers_) {
    if (other_id != server_id && !other.is_replaced() &&
        (other.address() == request.address() || other_id.value == request.predecessor_id())) {
      other.set_is_replaced(true);
      fence_server(other);
    }
  }
  return {};
}

Result<void> Catalog::set_server_mode(const pb::SetServerModeRequest& request) {
  if (!pb::ServerMode_IsValid(request.mode())) {
    return make_error(ErrorCode::kInvalidArgument, "unknown server mode");
  }
  std::vector<pb::ServerRecord*> selected;
  uint32_t remaining_count = 0;
  for (auto& [server_id, server] : servers_) {
    if (server.address() == request.address()) {
      selected.push_back(&server);
    } else if (!server.is_replaced() && server.mode() != pb::SERVER_MODE_DECOMMISSIONING) {
      ++remaining_count;
    }
  }
  if (selected.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "no tablet server has the address {}: see `nyala status`", request.address());
  }
  const bool is_decommissioning = request.mode() == pb::SERVER_MODE_DECOMMISSIONING;
  for (const auto& [table_id, table] : tables_) {
    if (is_decommissioning && table.definition().replication_factor() > remaining_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "table \"{}\" needs {} tablet servers and {} would remain: add one first",
                        table.definition().name(), table.definition().replication_factor(),
                        remaining_count);
    }
  }
  if (is_decommissioning && remaining_count == 0 && is_timestamp_tablet_placed()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the timestamp tablet needs a tablet server and none would remain: add one first");
  }
  RETURN_IF_ERROR(check_remaining_majorities(*this, request));
  // No fence stops the servers that can issue timestamps by themselves.
  const bool loses_timestamp_tablet = !has_timestamp_majority_without(request.address());
  const bool declares_loss = is_decommissioning && request.is_unreachable() &&
                             (request.accepts_data_loss() || !loses_timestamp_tablet);
  for (pb::ServerRecord* server : selected) {
    server->set_is_stop_approved(request.mode() == pb::SERVER_MODE_MAINTENANCE &&
                                 (request.approves_stop() || server->is_stop_approved()));
    pb::TabletRecord& timestamp_tablet = *timestamp_record_.mutable_tablet();
    if (server->mode() == pb::SERVER_MODE_DECOMMISSIONING &&
        find_member(timestamp_tablet.membership(), {server->claim().server_id()}) != nullptr) {
      timestamp_tablet.set_surplus_membership_index(timestamp_tablet.membership().index());
    }
    server->set_mode(request.mode());
    declares_loss ? declare_server_lost(*server) : server->clear_is_declared_lost();
  }
  if (declares_loss && loses_timestamp_tablet) allocate_timestamp_tablet({});
  return {};
}

bool Catalog::has_timestamp_majority_without(const std::string& address) const {
  size_t voter_count = 0;
  size_t remaining_count = 0;
  bool is_affected = false;
  for (const pb::Member& member : get_timestamp_tablet().membership().members()) {
    const auto server = servers_.find({member.server_id()});
    voter_count += !member.is_learner();
    if (member.is_learner() || server == servers_.end()) continue;
    is_affected |= server->second.address() == address;
    remaining_count += server->second.address() != address && !is_server_lost(server->second);
  }
  return !is_affected || 2 * remaining_count > voter_count;
}

void Catalog::declare_server_lost(pb::ServerRecord& server) {
  if (!is_server_lost(server)) fence_server(server);
  server.set_is_declared_lost(true);
}

void Catalog::abandon_servers(const pb::CatalogEntry::AbandonServers& entry) {
  for (const pb::Member& member : entry.unknown_servers()) {
    if (const auto [server, is_new] = servers_.try_emplace({member.server_id()}); is_new) {
      server->second.mutable_claim()->set_server_id(member.server_id());
      server->second.set_address(member.address());
    }
  }
  for (const uint64_t server_id : entry.server_ids()) {
    const auto server = servers_.find({server_id});
    if (server == servers_.end() || is_server_abandoned(server->second)) continue;
    mark_abandoned(server->second);
    fence_server(server->second);
  }
  if (entry.accepts_resends()) {
    for (pb::TableRecord& table : tables_ | std::views::values) {
      if (table.has_removed_producers()) table.mutable_removed_producers()->clear_lost_tablets();
    }
  }
  undrained_tablet_ids_.insert_range(entry.undrained_tablet_ids());
  for (const uint64_t tablet_id : entry.undrained_tablet_ids())
    record_lost_producers({tablet_id}, entry.timestamp());
  for (const auto& former : entry.former_tables()) restore_former_table(former);
  for (const uint64_t server_id : entry.lost_server_ids()) {
    if (servers_.contains({server_id})) declare_server_lost(servers_.at({server_id}));
  }
  for (const pb::TabletRecord& update : entry.tablets()) {
    if (const auto tablet = tablets_.find({update.tablet_id()}); tablet != tablets_.end()) {
      tablet->second.set_recovery_epoch(
          std::min(tablet->second.recovery_epoch(), update.recovery_epoch()));
      pb::Membership& membership = *tablet->second.mutable_membership();
      membership.set_index(std::min(membership.index(), update.membership().index()));
    }
  }
  for (const uint64_t tablet_id : entry.unreported_tablet_ids())
    replace_unreported_tablet({tablet_id});
  if (!entry.fenced_tablets().empty()) {
    pb::FenceRecord addition;
    *addition.mutable_tablets() = entry.fenced_tablets();
    for (auto& tablet : *addition.mutable_tablets()) tablet.set_epoch(get_fence().epoch() + 1);
    extend_fence(addition);
  }
  if (const uint64_t lost_id = entry.lost_timestamp_tablet_id();
      lost_id != 0 && lost_id == get_timestamp_tablet().tablet_id()) {
    allocate_timestamp_tablet({});
  }
}

void Catalog::fence_server(pb::ServerRecord& server) {
  if (get_fence().epoch() == 0) return;
  server.set_fence_epoch(get_fence().epoch() + 1);
  pb::FenceRecord addition;
  pb::FenceRecord::Server& entry = *addition.add_servers();
  entry.set_server_id(server.claim().server_id());
  entry.set_epoch(is_server_abandoned(server) ? kAbandonedEpoch : server.fence_epoch());
  extend_fence(addition);
}

void Catalog::fence_lost_servers() {
  for (auto& [server_id, server] : servers_) {
    if (get_min_registration_epoch(get_fence(), server_id) == kAbandonedEpoch)
      mark_abandoned(server);
    if (is_server_lost(server)) fence_server(server);
  }
}

void Catalog::fence_all_servers() {
  if (!is_feature_enabled(kTabletAdoptionFeature)) return;
  pb::FenceRecord addition;
  addition.set_min_registration_epoch(get_fence().epoch() + 1);
  extend_fence(addition);
}

void Catalog::extend_fence(const pb::FenceRecord& addition) {
  pb::FenceRecord& fence = *timestamp_record_.mutable_fence();
  if (fence.epoch() == 0) return;
  merge_fence_record(fence, addition);
  fence.set_epoch(fence.epoch() + 1);
}

void Catalog::update_fence(const pb::CatalogEntry::UpdateFence& update) {
  if (!includes_fence_record(get_fence(), update.addition())) {
    const bool has_lost_recovery = update.addition().epoch() > get_fence().epoch();
    if (has_lost_recovery) {
      // The lost changes include a recovery, which has skipped as many IDs as epochs.
      skip_ids(update.addition().epoch() - get_fence().epoch() + kMaxTabletsPerCluster);
    }
    extend_fence(update.addition());
    // They may have registered in a lost epoch.
    fence_lost_servers();
    if (has_lost_recovery) fence_all_servers();
    gateways_.set_eviction_count(
        std::max(gateways_.eviction_count() + 1, get_fence().gateway_fence()) - 1);
  }
  timestamp_record_.set_enforced_epoch(
      std::max(timestamp_record_.enforced_epoch(), update.enforced().epoch()));
  gateways_.set_fenced_eviction_count(
      std::max(gateways_.fenced_eviction_count() + 1, update.enforced().gateway_fence()) - 1);
}

// Masters replay different parts of a log of version 0.4.0, so no entry before this one may change
// the record.
void Catalog::create_fence() {
  pb::FenceRecord& fence = *timestamp_record_.mutable_fence();
  fence.set_epoch(1);
  fence.set_gateway_fence(gateways_.fenced_eviction_count() + 1);
  for (const auto& [tablet_id, tablet] : tablets_) {
    if (recovery_count_ == 0 || tablet.recovery_epoch() == 0) continue;
    pb::FenceRecord::Tablet& entry = *fence.add_tablets();
    entry.set_tablet_id(tablet_id.value);
    entry.set_epoch(fence.epoch());
    entry.set_recovery_epoch(tablet.recovery_epoch());
    for (const pb::Member& member : tablet.membership().members()) {
      entry.add_survivor_ids(member.server_id());
    }
  }
  fence_lost_servers();
}

void Catalog::allocate_timestamp_tablet(TabletId reported_id) {
  // The new epoch has the tablet log the record and the masters' positions.
  get_fence().epoch() == 0 ? create_fence() : extend_fence({});
  timestamp_record_.set_has_predecessor(reported_id || get_timestamp_tablet().tablet_id() != 0);
  if (reported_id.value >= next_id_) skip_ids(reported_id.value + 1 - next_id_);
  timestamp_record_.clear_tablet();
  timestamp_record_.mutable_tablet()->set_tablet_id(next_id_++);
}

void Catalog::update_timestamp_tablet(const pb::CatalogEntry::UpdateCluster& entry) {
  if (entry.has_preceding_timestamp_tablet_id() &&
      entry.preceding_timestamp_tablet_id() >= get_timestamp_tablet().tablet_id()) {
    allocate_timestamp_tablet({entry.preceding_timestamp_tablet_id()});
  }
  if (!entry.has_timestamp_placement() || is_timestamp_tablet_placed() ||
      entry.timestamp_placement().tablet_id() != get_timestamp_tablet().tablet_id()) {
    return;
  }
  *timestamp_record_.mutable_tablet() = entry.timestamp_placement();
  if (std::ranges::any_of(servers_ | std::views::values, is_server_lost))
    timestamp_record_.set_has_predecessor(true);
  // The servers that have issued the catalog's own timestamps may be lost.
  uint64_t min_timestamp = std::max(
      {entry.timestamp(), timestamp_record_.min_timestamp(), last_commit_timestamp_.value});
  for (const pb::TableRecord& table : tables_ | std::views::values) {
    min_timestamp = std::max({min_timestamp, table.definition().earliest_snapshot(),
                              table.definition().change_timestamp()});
  }
  timestamp_record_.set_min_timestamp(min_timestamp);
  pb::FenceRecord addition;
  for (const uint64_t table_id : entry.unreported_table_ids()) {
    // The servers that an earlier replacement has lost may still return too.
    if (get_table_fence(get_fence(), {table_id}).epoch() != 0) continue;
    pb::FenceRecord::Table& table = *addition.add_tables();
    table.set_table_id(table_id);
    table.set_epoch(get_fence().epoch() + 1);
    table.set_min_timestamp(min_timestamp);
  }
  if (!addition.tables().empty()) extend_fence(addition);
}

bool is_server_abandoned(const pb::ServerRecord& server) {
  return server.claim().incarnation() == UINT64_MAX;
}

bool is_server_lost(const pb::ServerRecord& server) {
  return server.is_replaced() || server.is_declared_lost();
}

bool is_server_permanent(const pb::ServerRecord& server) {
  return !server.is_replaced() && !server.has_lost_address() &&
         server.mode() != pb::SERVER_MODE_DECOMMISSIONING;
}

}  // namespace nyala
