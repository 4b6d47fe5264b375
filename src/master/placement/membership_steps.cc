#include "master/placement/membership_steps.h"

#include <algorithm>

namespace nyala {

const pb::Member* find_learner(const pb::Membership& membership) {
  const auto learner = std::ranges::find_if(membership.members(), &pb::Member::is_learner);
  return learner == membership.members().end() ? nullptr : &*learner;
}

pb::ChangeMembership make_removal(ServerId server_id) {
  pb::ChangeMembership change;
  change.set_remove_member(server_id.value);
  return change;
}

std::optional<pb::ChangeMembership> plan_member_update(ClusterLoad& load,
                                                       const pb::Membership& membership) {
  for (const pb::Member& member : membership.members()) {
    const ServerLoad& server = load.get_server({member.server_id()});
    // While it is a member, a rebooted voter waits for it.
    if (server.has_failed && server.record->is_replaced() && server.has_lost_address) {
      return make_removal(server.server_id);
    }
    if (server.is_live && server.record->address() != member.address()) {
      pb::ChangeMembership change;
      *change.mutable_set_address() = server.make_member();
      return change;
    }
  }
  return std::nullopt;
}

std::optional<pb::ChangeMembership> plan_promotion(ClusterLoad& load,
                                                   const pb::Membership& membership,
                                                   const ReplicaView& leader,
                                                   const ServerLoad& learner) {
  if (!std::ranges::contains(leader.caught_up_ids, learner.server_id)) return std::nullopt;
  // Two identities of one machine must never both vote: one more change of its disk would then
  // lose both.
  for (const ServerLoad* voter : load.list_voters(membership)) {
    if (voter->has_successor() && voter->has_failed) return make_removal(voter->server_id);
    if (voter->record->address() == learner.record->address()) return std::nullopt;
  }
  pb::ChangeMembership change;
  change.set_promote_learner(learner.server_id.value);
  return change;
}

}  // namespace nyala
