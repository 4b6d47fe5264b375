// Drives RaftGroup's verification of a disk that may be an old image.
#include "replication/hosted_replica.h"

namespace nyala {
namespace {

constexpr uint64_t kTicksPerStateRequest = kTicksPerFailureTimeout / 2;
constexpr uint64_t kTicksPerStateRefresh = 10 * kTicksPerStateRequest;

}  // namespace

void HostedReplica::begin_verification(bool has_lost_writes) {
  if (get_state() == ReplicaState::kDropped) return;
  group_.begin_verification(has_lost_writes);
  if (group_.is_unverified()) persist_state();
}

void HostedReplica::trust_state() {
  if (get_state() == ReplicaState::kDropped) return;
  group_.trust_state();
  context_.schedule_worker(*this);
}

void HostedReplica::handle_verification_tick() {
  if (context_.tick_count % kTicksPerStateRequest != 0 || get_state() == ReplicaState::kDropped) {
    return;
  }
  group_.repeat_state_requests(context_.tick_count % kTicksPerStateRefresh == 0);
  if (!group_.is_unverified()) context_.schedule_worker(*this);
}

}  // namespace nyala
