// Decides whether a tablet server that has presented its claim may start its replicas. It performs
// no I/O: ClusterMember asks again after each response.
//
// Invariants:
// 1. The masters get the claim only after the Raft peers have had the time to reject it, because a
//    claim that the masters accept makes the server's current disk stale.
// 2. A server starts without the masters only after its registration has timed out, and only if a
//    peer has accepted it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace nyala {

enum class RegistrationState : uint8_t { kNotSent, kPending, kTimedOut, kAccepted };

struct StartEvidence {
  RegistrationState registration = RegistrationState::kNotSent;
  bool is_rejected_by_peer = false;
  /// Every peer has responded, or the grace period has ended.
  bool has_waited_for_peers = false;
  size_t peer_count = 0;
  size_t acceptance_count = 0;
  /// The server may be fenced, or may share a single voter with another process.
  bool needs_masters = false;
  /// The disk is probably old, or may be the copy of a running server's.
  bool is_disk_suspect = false;
};

enum class StartAction : uint8_t { kWait, kRegister, kStart, kReplaceIdentity };

constexpr StartAction choose_start_action(const StartEvidence& evidence) {
  using enum StartAction;
  if (evidence.is_rejected_by_peer) return kReplaceIdentity;
  if (!evidence.has_waited_for_peers || evidence.registration == RegistrationState::kPending)
    return kWait;
  if (evidence.registration == RegistrationState::kNotSent) return kRegister;
  if (evidence.registration == RegistrationState::kAccepted) return kStart;
  if (evidence.needs_masters || evidence.acceptance_count == 0) return kWait;
  // A rejection after the start ends the process. And an unresponsive peer of a copy may have a
  // copy too, and a majority with the original.
  return evidence.is_disk_suspect && evidence.acceptance_count < evidence.peer_count ? kWait
                                                                                     : kStart;
}

}  // namespace nyala
