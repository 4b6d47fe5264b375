#include "master/placement/link_weights.h"

namespace nyala {

std::map<ServerId, int>& LinkWeights::get_weights(const ServerLoad& server) {
  const auto [entry, is_new] = weights_.try_emplace(server.server_id);
  if (!is_new) return entry->second;
  for (const TabletId tablet_id : server.tablet_ids) {
    const pb::TabletRecord* tablet = find_movable_tablet_(tablet_id);
    if (tablet == nullptr) continue;
    for (const pb::Member& member : tablet->membership().members())
      ++entry->second[{member.server_id()}];
  }
  return entry->second;
}

int LinkWeights::sum_weights(const ServerLoad& server, const ServerList& peers) {
  const std::map<ServerId, int>& weights = get_weights(server);
  int sum = 0;
  for (const ServerLoad* peer : peers) {
    if (const auto weight = weights.find(peer->server_id); weight != weights.end())
      sum += weight->second;
  }
  return sum;
}

void LinkWeights::count_move(const ServerLoad& source, const ServerLoad& target,
                             const ServerList& staying) {
  for (const ServerLoad* voter : staying) {
    for (const auto& [server, change] : {std::pair(&source, -1), {&target, 1}}) {
      get_weights(*voter)[server->server_id] += change;
      get_weights(*server)[voter->server_id] += change;
    }
  }
}

}  // namespace nyala
