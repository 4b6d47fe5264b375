// The membership changes that data tablets and the timestamp tablet decide alike. Sans-IO. None of
// the results has an expected_index.
#pragma once

#include <optional>

#include "master/placement/cluster_load.h"

namespace nyala {

/// Returns null if there is none.
const pb::Member* find_learner(const pb::Membership& membership);

pb::ChangeMembership make_removal(ServerId server_id);

/// Removes a member whose machine has lost its disk, or records a member's new address.
std::optional<pb::ChangeMembership> plan_member_update(ClusterLoad& load,
                                                       const pb::Membership& membership);

/// Returns the promotion of `learner`, or a change that must precede it, if either is possible now.
std::optional<pb::ChangeMembership> plan_promotion(ClusterLoad& load,
                                                   const pb::Membership& membership,
                                                   const ReplicaView& leader,
                                                   const ServerLoad& learner);

}  // namespace nyala
