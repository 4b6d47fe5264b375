// Decides whether a follower replaces a leader that a client has found silent.
#pragma once

#include <absl/container/inlined_vector.h>

#include <list>
#include <map>
#include <set>

#include "replication/hosted_replica.h"
#include "replication/takeover/takeover_protocol.h"

namespace nyala {

/// A follower that a client has asked, itself or through one other follower, queries all voters.
/// The leader's reply ends its attempt. It starts an ordinary election if a majority has replied
/// with logs that let it win, no better candidate is among them, and the leader has been silent for
/// longer than a round trip. So this replaces only the pre-vote, and no promise depends on it.
///
/// Thread ownership: the event loop.
class TakeoverCoordinator {
 public:
  /// `find_replica` returns null for an unknown tablet.
  TakeoverCoordinator(HostContext& context, std::function<HostedReplica*(TabletId)> find_replica);

  /// Implements kTakeoverMethod.
  void handle_request(const SharedBytes& encoded, RpcResponder responder);
  /// Handles kTakeoverQuery and kTakeoverReply.
  void handle_message(ServerId sender, HostedReplica& replica, const RaftMessage& message);
  /// Call it after the workers of each flush.
  void handle_flush();

 private:
  /// What a voter has said about itself.
  struct Bid {
    ServerId server_id;
    EntryId last_id;
    bool is_candidate = false;
  };

  struct Attempt {
    ServerId leader_id;
    Term term;
    MonotonicTime start_time;
    /// No election starts before it.
    MonotonicTime earliest_time;
    /// The leader has been silent for so long that even a slow or saturated server is better.
    bool is_overdue = false;
    /// This replica's is first, as it was sent, so that all voters choose the same candidate.
    absl::InlinedVector<Bid, 3> bids;
  };

  struct PendingRequest {
    TakeoverRequest request;
    RpcResponder responder;
    MonotonicTime deadline;
    size_t size_bytes = 0;
    /// The tablets before it have had an outcome.
    size_t awaited_index = 0;
  };

  /// Does nothing if an attempt is running, or if the replica follows no leader.
  void start_attempt(HostedReplica& replica, bool is_client_request);
  /// Renews this replica's bid. Only a client's request may lead to `starts_attempts`, or followers
  /// that have the leader's reply would restart each other's attempts forever.
  void send_queries(const HostedReplica& replica, Attempt& attempt, bool starts_attempts);
  bool is_candidate(const HostedReplica& replica, const Attempt& attempt) const;
  void schedule_poll();
  void poll_attempts();
  /// Returns true if the attempt has ended.
  bool advance_attempt(TabletId tablet_id, Attempt& attempt, MonotonicTime now);
  /// Returns how much longer a leader must be silent because recent takeovers came too early.
  Duration get_extra_silence(MonotonicTime now) const;
  /// Adapts that time, once for all tablets that are taken from `leader_id` together.
  void review_takeover(ServerId leader_id, MonotonicTime start_time, Duration round_trip);
  static bool is_best_candidate(const HostedReplica& replica, const Attempt& attempt);
  /// For the logs that appends have extended, which were in flight or unread during a pause.
  void renew_bids();
  /// Answers the requests whose tablets have an outcome.
  void answer_requests();
  bool has_outcome(TabletId tablet_id) const;
  void send_response(const PendingRequest& pending) const;
  Duration get_attempt_timeout() const { return context_.options.failure_timeout / 4; }

  HostContext& context_;
  const std::function<HostedReplica*(TabletId)> find_replica_;
  std::map<TabletId, Attempt> attempts_;
  std::list<PendingRequest> requests_;
  size_t pending_bytes_ = 0;
  /// PeerTransport::get_own_round_trip at the current poll.
  Duration own_round_trip_{};
  /// As of `review_time_`.
  Duration extra_silence_{};
  MonotonicTime review_time_;
  /// The servers for which the timer of review_takeover runs.
  std::set<ServerId> reviewed_leaders_;
  bool is_poll_scheduled_ = false;
  prometheus::Counter& takeovers_;
};

}  // namespace nyala
