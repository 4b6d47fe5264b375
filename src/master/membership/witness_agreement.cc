#include "master/membership/witness_agreement.h"

#include <algorithm>

namespace nyala {
namespace {

/// After a partition, the masters can reach a server before the other tablet servers do.
constexpr Duration kReconnectionTime = std::chrono::seconds(30);

}  // namespace

template <class Predicate>
bool WitnessAgreement::ServerList::has_quorum(Predicate is_counted) const {
  const auto has_half = [&](const std::set<ServerId>& ids) {
    return 2 * std::ranges::count_if(ids, is_counted) >= std::ssize(ids);
  };
  return has_half(witness_ids) || has_half(running_ids);
}

void WitnessAgreement::update_response(const Catalog& catalog, const ClusterView& view, Term term,
                                       pb::HeartbeatResponse& response) {
  const auto has_left = [&](ServerId id) {
    const auto record = catalog.get_servers().find(id);
    return record == catalog.get_servers().end() || record->second.is_replaced() ||
           record->second.is_declared_lost();
  };
  const auto is_live = std::bind_front(&ClusterView::is_server_live, &view);
  const bool is_new_term = std::exchange(term_, term) != term;
  ServerList list{.creation_time = view.get_time()};
  for (const uint64_t id : response.replica_server_ids()) list.witness_ids.insert(ServerId{id});
  for (const auto& [id, server] : catalog.get_servers()) {
    // A new leader does not know which servers were running.
    if (is_new_term || is_live(id)) list.running_ids.insert(id);
  }
  if (is_new_term) {
    agreed_list_ = proposed_list_ = list;
    former_list_ = {};
  }
  for (ServerList* stored : {&agreed_list_, &proposed_list_, &former_list_}) {
    std::erase_if(stored->witness_ids, has_left);
    std::erase_if(stored->running_ids, has_left);
  }
  const auto has_later_heartbeat = [&](ServerId id) {
    return view.get_server(id).previous_heartbeat_time >= proposed_list_.creation_time;
  };
  // Servers that have lost their replicas commit nothing, even with a lease.
  if (agreed_list_.has_quorum(has_later_heartbeat) ||
      std::ranges::all_of(list.witness_ids, has_later_heartbeat)) {
    agreed_list_ = std::exchange(proposed_list_, list);
  }
  if (!view.is_new() && !agreed_list_.has_quorum(is_live)) {
    former_list_ = agreed_list_;
    const bool has_changed = former_list_.witness_ids != list.witness_ids;
    former_list_expiry_ = view.get_time() + (has_changed ? kReconnectionTime : Duration());
  }
  if (view.get_time() > former_list_expiry_) return;
  for (const ServerId id : former_list_.witness_ids) {
    response.add_former_witness_addresses(catalog.get_servers().at(id).address());
  }
}

}  // namespace nyala
