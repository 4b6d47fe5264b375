// Decides when a replica without a leader campaigns.
#pragma once

#include "replication/host_context.h"

namespace nyala {

/// The voters that are up campaign in an order that they all compute: the preferred leader, and
/// then a rotation by tablet ID, which spreads a failed server's leaderships. Slow servers are
/// last. The timer runs only while no leader is known. Thread ownership: the event loop.
class ElectionTimer {
 public:
  /// `on_timeout` campaigns, unless that is not possible yet.
  ElectionTimer(HostContext& context, TabletId tablet_id, const RaftGroup& group,
                std::function<void()> on_timeout);
  ElectionTimer(const ElectionTimer&) = delete;
  ~ElectionTimer() { cancel_timer(); }

  void schedule_election(ElectionTrigger trigger);
  /// Gives the preferred leader time to start, after a creation or a restart.
  void schedule_first_election();
  /// Stops the timer if a leader is known.
  void cancel_if_led() {
    if (timer_ && group_.get_leader_id()) cancel_timer();
  }

  bool is_preceded_by(ServerId voter) const;

 private:
  /// Returns the number of voters that are up and precede this one.
  size_t compute_rank() const;
  /// The interval between the campaigns of successive ranks.
  Duration get_rank_interval() const { return context_.options.failure_timeout / 20; }
  void start_timer(MonotonicTime deadline);
  void cancel_timer();
  void handle_timeout();

  HostContext& context_;
  const TabletId tablet_id_;
  const RaftGroup& group_;
  const std::function<void()> on_timeout_;
  TimerId timer_;
  MonotonicTime deadline_;
  /// No campaign starts before it.
  MonotonicTime earliest_time_;
  Duration retry_interval_{};
};

}  // namespace nyala
