// The Router's requests for the replacement of a silent leader.
#include <ranges>

#include "client/routing/router.h"
#include "replication/takeover/takeover_protocol.h"

namespace nyala::client_internal {

void Router::handle_silence(RemoteServer& leader) {
  std::map<size_t, std::vector<std::shared_ptr<RemoteTablet>>> tablets_by_follower;
  for (const RemoteTable& table : tables_ | std::views::values) {
    if (!table.routes) continue;
    for (const auto& tablet : table.routes->tablets) {
      if (tablet->leader != &leader || tablet->is_deleted) continue;
      for (const RemoteServer* replica : tablet->replicas) {
        if (replica != &leader) tablets_by_follower[replica->index].push_back(tablet);
      }
    }
  }
  for (auto& [index, tablets] : tablets_by_follower) {
    if (pending_takeovers_.emplace(leader.index, index).second) {
      request_takeover(leader, servers_.get_servers()[index], std::move(tablets));
    }
  }
  // The calls that the server has got as a follower move at once.
  scheduler_.request_tick();
}

void Router::request_takeover(RemoteServer& leader, RemoteServer& follower,
                              std::vector<std::shared_ptr<RemoteTablet>> tablets) {
  TakeoverRequest request{.leader_address = leader.address};
  for (const auto& tablet : tablets) request.tablet_ids.push_back(tablet->id);
  auto on_response = [this, &leader, &follower,
                      tablets = std::move(tablets)](const Result<SharedBytes>& bytes) {
    pending_takeovers_.erase({leader.index, follower.index});
    if (!bytes) return;
    const auto response = TakeoverResponse::decode_response(bytes->get_view());
    if (!response) return;
    for (const auto& [tablet, address] : std::views::zip(tablets, response->leader_addresses)) {
      if (tablet->leader == &leader) observe_leader(*tablet, address);
      if (tablet->leader != &leader) scheduler_.request_tick();
    }
  };
  servers_.send_call(follower, kTakeoverMethod, request.encode_request(),
                     lifetime_.guard_callback(std::move(on_response)));
}

}  // namespace nyala::client_internal
