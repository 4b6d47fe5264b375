// The reads that wait on one replica for leadership confirmation or for safe time.
#pragma once

#include <vector>

#include "replication/log/log_applier.h"

namespace nyala {

/// One call of ReplicaHost::confirm_leadership or wait_until_safe.
struct ReadRequest {
  /// A majority must confirm, after the call, that the replica leads.
  bool needs_confirmation = false;
  /// The replica must have applied everything at or below the timestamp.
  bool needs_safe_time = false;
  ReadGrant grant;
  size_t pending_tablet_count = 0;
  /// Runs when pending_tablet_count reaches zero.
  Task on_complete;

  void finish_tablet() {
    if (--pending_tablet_count == 0) on_complete();
  }
};

/// A timestamp T is closed at index i once no entry after i can commit at or below T. A leader
/// whose clock has reached T closes it with one confirmation round: each acknowledgement promises a
/// durable clock upper bound at or above T, and every later leader needs a vote, and so adopts the
/// clock, of a server that acknowledged. It needs no round if a majority has promised T in advance
/// (RaftGroup::get_promised_time). A follower asks its leader. T is safe once i is applied.
///
/// Thread ownership: the event loop.
class ReadWaiters {
 public:
  ReadWaiters(HostContext& context, BatchedWorker& owner, const Replica& replica, RaftGroup& group,
              const LogApplier& applier);

  /// Calls request.finish_tablet exactly once, possibly inside this call, after adding a rejection
  /// if there is one. Requires that the clock has reached the request's timestamp.
  void add_request(ReadRequest& request);
  /// Rejects `request` with kTimedOut if it still waits here.
  void expire_request(const ReadRequest& request);
  /// Rejects everything, because the replica stops.
  void reject_requests();
  /// Has the voters promise a timestamp ahead of the physical time, unless the last promise will
  /// last long enough. Requires a leader.
  void renew_closed_timestamp_limit();

  /// Handles the kClose kinds of message.
  void handle_message(ServerId sender, const RaftMessage& message);
  /// Completes what the latest events allow.
  void process_waiters();
  /// Rejects the requests that have waited too long on a follower.
  void handle_tick();
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  enum class Stage : uint8_t { kAwaitingRound, kAwaitingLeader, kClosed };

  struct Waiter {
    /// Null for a follower's kCloseRequest.
    ReadRequest* request = nullptr;
    ServerId follower;
    Timestamp timestamp;
    Stage stage = Stage::kClosed;
    /// RaftGroup::get_leader_epoch when closure was requested.
    uint64_t leader_epoch = 0;
    /// Zero if the timestamp was promised.
    uint64_t round = 0;
    LogIndex closing_index;
    uint64_t start_tick = 0;
  };

  Timestamp get_safe_time() const;
  /// Requires a leader.
  bool is_promised(const Waiter& waiter) const;
  /// Each returns true if the waiter has been completed or rejected.
  bool request_closure(Waiter& waiter);
  bool advance_waiter(Waiter& waiter, uint64_t confirmed_round);
  /// A leader serves most reads here, without a run of its worker.
  bool advance_promised_waiter(Waiter& waiter);
  bool reject_waiter(const Waiter& waiter, ErrorCode code);
  void add_waiter(Waiter waiter);
  void send_message(ServerId target, MessageKind kind, Timestamp timestamp, LogIndex index = {});

  HostContext& context_;
  BatchedWorker& owner_;
  const Replica& replica_;
  RaftGroup& group_;
  const LogApplier& applier_;
  std::vector<Waiter> waiters_;
  /// The highest timestamp that was closed at an applied index.
  Timestamp closed_timestamp_;
  /// The highest timestamp that the leader of `requested_epoch_` has been asked about and has not
  /// answered.
  Timestamp requested_timestamp_;
  uint64_t requested_epoch_ = 0;
};

}  // namespace nyala
