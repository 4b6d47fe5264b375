#include "master/membership/position_recorder.h"

#include <algorithm>

namespace nyala {
namespace {

/// The first response suffices. The others hide a slow or dead server.
constexpr size_t kMaxRecipientCount = 3;
/// A change of the route closes the connection of the first attempt.
constexpr size_t kMaxAttemptCount = 2;

std::unexpected<Error> make_unrecorded_error(std::string_view reason) {
  return make_error(ErrorCode::kOutcomeUnknown,
                    "the change is committed, and is acknowledged once a tablet server has stored "
                    "the masters' WAL positions: {}",
                    reason);
}

}  // namespace

std::vector<Address> PositionRecorder::list_recipients() {
  const ClusterView& view = coordinator_.get_view();
  std::vector<Address> witnesses;
  std::vector<std::pair<MonotonicTime, Address>> live_witnesses;
  for (const auto& [server_id, server] : replica_.get_catalog().get_servers()) {
    if (!is_master_witness(server)) continue;
    witnesses.push_back(server.address());
    if (view.is_server_live(server_id)) {
      live_witnesses.emplace_back(*view.get_server(server_id).heartbeat_time, server.address());
    }
  }
  if (live_witnesses.empty()) return witnesses;
  std::ranges::stable_sort(live_witnesses, std::greater(),
                           [](const auto& pair) { return pair.first; });
  return live_witnesses | std::views::values | std::views::take(kMaxRecipientCount) |
         std::ranges::to<std::vector>();
}

void PositionRecorder::record_positions(CompletionCallback on_done) {
  if (!replica_.is_leader()) {
    return on_done(make_unrecorded_error("this master has stopped leading"));
  }
  const std::vector<Address> recipients = list_recipients();
  if (recipients.empty()) return on_done({});
  pb::RecordMasterPositionsRequest request;
  request.set_cluster_id(replica_.get_catalog().get_cluster_id().value);
  request.set_catalog_version(replica_.get_catalog().get_version());
  *request.mutable_master_positions() =
      list_master_positions(core_, replica_.get_replica().get_status().configuration.members);
  struct Recording {
    CompletionCallback on_done;
    size_t pending_count = 0;
  };
  const auto recording = std::make_shared<Recording>(std::move(on_done), recipients.size());
  for (const Address& address : recipients) {
    send_positions(address, request, kMaxAttemptCount, [recording](const Result<void>& stored) {
      const bool is_last = --recording->pending_count == 0;
      if (!recording->on_done || !(stored || is_last)) return;
      std::exchange(recording->on_done,
                    nullptr)(stored ? stored : make_unrecorded_error(stored.error().message));
    });
  }
}

void PositionRecorder::send_positions(const Address& address,
                                      const pb::RecordMasterPositionsRequest& request,
                                      size_t attempt_count, CompletionCallback on_done) {
  rpc_client_.send_call(
      address, kRecordMasterPositionsMethod, request.SerializeAsString(),
      coordinator_.get_options().liveness_timeout,
      [=, this, on_done = std::move(on_done)](const Result<SharedBytes>& response) mutable {
        if (response) return on_done({});
        if (response.error().code == ErrorCode::kConnectionLost && attempt_count > 1) {
          return send_positions(address, request, attempt_count - 1, std::move(on_done));
        }
        on_done(std::unexpected(response.error()));
      });
}

bool is_master_witness(const pb::ServerRecord& server) {
  return !server.is_replaced() && !server.has_lost_address() &&
         server.mode() != pb::SERVER_MODE_DECOMMISSIONING;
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
