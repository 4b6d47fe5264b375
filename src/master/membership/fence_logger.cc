#include "master/membership/fence_logger.h"

#include <algorithm>
#include <ranges>

#include "master/placement/timestamp_placement.h"
#include "protocol/fence_record.h"

namespace nyala {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

}  // namespace

FenceLogger::FenceLogger(ServerCore& core, CatalogReplica& replica, Coordinator& coordinator)
    : core_(core),
      loop_(core.get_environment().get_loop()),
      replica_(replica),
      coordinator_(coordinator),
      rpc_client_(core.get_environment()) {
  rpc_client_.enable_relays(std::bind_front(&Coordinator::list_peer_addresses, &coordinator));
  handle_tick();
}

void FenceLogger::log_positions(RpcMethod method, CompletionCallback on_done) {
  if (replica_.is_leader() && replica_.get_catalog().get_servers().empty()) return on_done({});
  waiters_[++last_waiter_id_] = {
      method, loop_.get_monotonic_time() + coordinator_.get_options().liveness_timeout,
      std::move(on_done)};
  send_requests();
}

void FenceLogger::log_fence() {
  if (needs_fence()) send_requests();
}

bool FenceLogger::needs_fence() const {
  return replica_.is_leader() && !replica_.get_catalog().is_fence_enforced() &&
         !is_enforcement_pending_;
}

void FenceLogger::handle_tick() {
  loop_.start_timer(kRetryInterval, [this] { handle_tick(); });
  while (!waiters_.empty() && (!replica_.is_leader() ||
                               waiters_.begin()->second.deadline < loop_.get_monotonic_time())) {
    auto waiter = waiters_.extract(waiters_.begin());
    waiter.mapped().on_done(make_error(
        ErrorCode::kOutcomeUnknown,
        "the change is committed, and is acknowledged once the timestamp tablet has logged it: {}",
        replica_.is_leader() ? "that needs a majority of its voters; see `nyala status`"
                             : "this master has stopped leading"));
  }
  send_requests();
}

pb::LogFenceRequest FenceLogger::make_request() {
  const Catalog& catalog = replica_.get_catalog();
  pb::LogFenceRequest request;
  request.set_cluster_id(catalog.get_cluster_id().value);
  request.set_tablet_id(catalog.get_timestamp_tablet().tablet_id());
  request.set_has_schema_change(std::ranges::contains(waiters_ | std::views::values,
                                                      kChangeCatalogMethod.id, &Waiter::method));
  pb::TimestampTabletState& update = *request.mutable_update();
  if (needs_fence()) *update.mutable_fence() = catalog.get_fence();
  update.set_catalog_version(catalog.get_version());
  *update.mutable_master_positions() =
      list_master_positions(core_, replica_.get_replica().get_status().configuration.members);
  return request;
}

void FenceLogger::send_requests() {
  if (!replica_.is_leader() || (waiters_.empty() && !needs_fence())) return;
  const auto request = std::make_shared<const pb::LogFenceRequest>(make_request());
  const pb::TimestampRoute route = make_timestamp_route(replica_.get_catalog());
  for (const Address& address : route.voter_addresses()) {
    if (!called_addresses_.insert(address).second) continue;
    rpc_client_.send_call(
        address, kLogFenceMethod.id, request->SerializeAsString(),
        coordinator_.get_options().liveness_timeout,
        [this, address, request, waiter_id = last_waiter_id_](const Result<SharedBytes>& bytes) {
          called_addresses_.erase(address);
          // TCP backs off for minutes, so a connection across a partition is replaced.
          if (!bytes && bytes.error().code == ErrorCode::kTimedOut) {
            rpc_client_.close_connection(address);
          }
          if (!bytes) return;
          const auto response = parse_message<pb::LogFenceResponse>(bytes->get_view());
          if (response) handle_commit(waiter_id, *request, *response);
        });
  }
}

void FenceLogger::handle_commit(uint64_t last_waiter_id, const pb::LogFenceRequest& request,
                                const pb::LogFenceResponse& response) {
  if (!replica_.is_leader() ||
      request.tablet_id() != replica_.get_catalog().get_timestamp_tablet().tablet_id()) {
    return;
  }
  if (request.update().has_fence() && needs_fence()) {
    pb::CatalogEntry entry;
    pb::CatalogEntry::UpdateFence& update = *entry.mutable_update_fence();
    if (includes_fence_record(replica_.get_catalog().get_fence(), response.fence())) {
      update.mutable_enforced()->set_epoch(request.update().fence().epoch());
      update.mutable_enforced()->set_gateway_fence(request.update().fence().gateway_fence());
    } else {
      // A recovery of the masters has lost a change, so servers may have the epoch already.
      *update.mutable_addition() = response.fence();
    }
    is_enforcement_pending_ = true;
    replica_.propose_entry(entry, [this](const Result<void>& applied) {
      is_enforcement_pending_ = false;
      if (!applied || !replica_.is_leader()) return;
      coordinator_.schedule_pass();
      log_fence();
    });
  }
  while (!waiters_.empty() && waiters_.begin()->first <= last_waiter_id) {
    waiters_.extract(waiters_.begin()).mapped().on_done({});
  }
  if (!waiters_.empty()) send_requests();
}

ClaimList list_master_positions(ServerCore& core, const std::vector<Member>& masters) {
  std::vector<PeerStatus> known = core.get_host().get_peers();
  known.push_back(
      {.server_id = core.get_server_id(), .wal_position = core.get_host().get_wal_position()});
  ClaimList positions;
  for (const Member& master : masters) {
    pb::DiskStateReport& position = *positions.Add();
    position.set_server_id(master.server_id.value);
    const auto status = std::ranges::find(known, master.server_id, &PeerStatus::server_id);
    if (status != known.end()) position.set_wal_position(status->wal_position.value);
  }
  return positions;
}

}  // namespace nyala
