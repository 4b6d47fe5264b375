#include "tserver/transaction/aborted_chunk_collector.h"

#include <ranges>

#include "tserver/transaction/aborted_chunk_collector.pb.h"

namespace nyala {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(2);

}  // namespace

AbortedChunkCollector::AbortedChunkCollector(Environment& environment, RpcServer& rpc_server,
                                             TabletRegistry& registry)
    : registry_(registry), rpc_client_(environment) {
  rpc_server.register_handler(kListAbortedBodiesMethod, PeerRole::kServer,
                              std::bind_front(&AbortedChunkCollector::handle_request, this));
}

void AbortedChunkCollector::handle_request(const SharedBytes& encoded, RpcResponder responder) {
  const auto request = parse_message<pb::ListAbortedBodiesRequest>(encoded.get_view());
  if (!request) return responder.send_error(request.error());
  pb::ListAbortedBodiesResponse response;
  const Tablet* tablet = registry_.find_tablet({request->tablet_id()});
  if (tablet != nullptr && tablet->get_summary().aborted_bodies != nullptr) {
    for (const AbortedBody& aborted : *tablet->get_summary().aborted_bodies) {
      pb::ListAbortedBodiesResponse::Body& body = *response.add_bodies();
      body.set_coordinator_id(aborted.coordinator_id.value);
      body.set_first_sequence(aborted.first_sequence);
      body.set_abort_index(aborted.abort_index.value);
    }
  }
  responder.send_response(response.SerializeAsString());
}

void AbortedChunkCollector::poll_tablets(bool is_disk_full) {
  const auto tablets = registry_.get_tablets() | std::views::values;
  if (!is_disk_full && std::ranges::none_of(tablets, [](const Tablet* tablet) {
        return tablet->get_summary().has_unwritten_chunk;
      })) {
    return;
  }
  for (Tablet* tablet : std::vector(std::from_range, tablets)) {
    const StateSummary& summary = tablet->get_summary();
    if (summary.staged_bytes != 0 || summary.has_unwritten_chunk) query_leader(*tablet);
    if (summary.has_aborted_files) tablet->remove_aborted_chunks({});
  }
}

void AbortedChunkCollector::query_leader(const Tablet& tablet) {
  const TabletId tablet_id = tablet.get_tablet_id();
  const Address address = tablet.get_replica().get_leader_hint().address;
  if (tablet.get_replica().is_leader() || address.empty()) return;
  if (!queried_ids_.insert(tablet_id).second) return;
  pb::ListAbortedBodiesRequest request;
  request.set_tablet_id(tablet_id.value);
  auto on_response = [this, tablet_id](const Result<SharedBytes>& bytes) {
    queried_ids_.erase(tablet_id);
    Tablet* follower = registry_.find_tablet(tablet_id);
    if (!bytes || follower == nullptr) return;
    const auto response = parse_message<pb::ListAbortedBodiesResponse>(bytes->get_view());
    if (!response) return;
    std::vector<AbortedBody> bodies;
    for (const auto& body : response->bodies()) {
      bodies.push_back({{body.coordinator_id()}, body.first_sequence(), {body.abort_index()}});
    }
    if (!bodies.empty()) follower->remove_aborted_chunks(std::move(bodies));
  };
  rpc_client_.send_call(address, kListAbortedBodiesMethod, request.SerializeAsString(),
                        kQueryTimeout, std::move(on_response));
}

}  // namespace nyala
