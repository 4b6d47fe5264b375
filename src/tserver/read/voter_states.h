// A server's part in choosing the latest snapshot by majorities: see
// client/snapshot/snapshot_quorum.h.
#pragma once

#include <functional>
#include <vector>

#include "tserver/tablet_registry.h"

namespace nyala {

/// Leaves VoterStateResponse::is_overloaded to the caller. `on_done` runs inside this call unless a
/// tablet that this server leads waits for the decision of a transaction.
void collect_voter_states(EventLoop& loop, ReplicaHost& host, TabletRegistry& registry,
                          std::vector<TabletId> tablet_ids,
                          std::move_only_function<void(VoterStateResponse)> on_done);

}  // namespace nyala
