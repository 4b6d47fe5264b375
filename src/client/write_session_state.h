// The unfinished submissions of a write session, and their order on each tablet.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "client/submission.h"

namespace nyala::client_internal {

/// In every state but the first, new writes wait, and the next round starts when no write is
/// active.
enum class QueueState : uint8_t {
  kPipelining,      ///< Every write is sent at once.
  kProbing,         ///< Only the first write is being retried.
  kFailed,          ///< An attempt of the current round has failed.
  kRetryScheduled,  ///< The same, and the pipeline's retry timer covers retry_time.
  kRedirected,      ///< The router has found a new leader, so the next round needs no kProbing.
};

struct WriteQueue {
  PendingWrite* first = nullptr;
  PendingWrite* last = nullptr;
  /// The writes that are not kWaiting.
  uint32_t active_count = 0;
  /// The failed rounds since a write last applied.
  uint32_t failure_count = 0;
  QueueState state = QueueState::kPipelining;
  MonotonicTime first_failure_time;
  MonotonicTime retry_time;
};

struct SessionState {
  ClientId client_id;
  bool is_restartable = false;
  bool is_binding = false;
  /// Set if is_restartable and not is_binding.
  std::shared_ptr<SessionState> binding_session;
  /// The submissions with is_held, by first sequence number.
  absl::btree_map<uint64_t, Submission*> held_submissions;
  /// The lowest sequence number that the next submission may have on the wire.
  uint64_t next_sequence = 1;
  /// The submissions with unfinished writes, by first sequence number.
  absl::btree_map<uint64_t, Submission*> submissions;
  size_t unreported_count = 0;
  /// By RemoteTablet::lineage_id, so that writes keep their order across a truncation.
  absl::flat_hash_map<TabletId, WriteQueue> queues;
};

}  // namespace nyala::client_internal
