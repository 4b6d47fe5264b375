// Feeds committed entries to one state machine, and completes the proposals that it has applied.
#pragma once

#include <memory>

#include "io/lifetime.h"
#include "replication/log/log_store.h"

namespace nyala {

/// Exists while a state machine runs. Thread ownership: the event loop.
/// Invariant: applied_index <= delivered_index <= min(commit_index, durable_index). Because only
/// locally durable entries are applied, a state machine's files are never ahead of the WAL.
class LogApplier {
 public:
  /// `owner` is scheduled when there is more to do; `replica` is told of unreadable entries.
  LogApplier(HostContext& context, BatchedWorker& owner, Replica& replica, const RaftGroup& group,
             const LogStore& store, StateMachine& state_machine);
  /// Makes no callback: call abandon_proposals first.
  ~LogApplier();

  /// Delivers entries, completes proposals and reports leadership changes.
  void process_entries();
  void report_applied(LogIndex index);
  /// See Replica.
  void suspend_delivery(LogIndex last_kept_index, Timestamp last_kept_timestamp);
  void resume_delivery();
  bool is_suspended() const { return is_suspended_; }
  void expedite_applies(LogIndex index) const { state_machine_.expedite_applies(index); }

  /// Returns kResourceExhausted if the memory limits leave no room for another proposal.
  Result<void> check_proposal_capacity() const;
  void add_proposal(LogIndex index, size_t size_bytes, CompletionCallback on_done);
  /// Completes the proposals above `index` with kOutcomeUnknown.
  void abandon_proposals(LogIndex index);

  LogIndex get_delivered_index() const { return delivered_index_; }
  LogIndex get_applied_index() const { return applied_index_; }
  /// Returns the timestamp of an applied entry, or zero.
  Timestamp get_applied_timestamp() const { return applied_timestamp_; }
  /// True while committed entries have to be read back from the WAL.
  bool is_replaying() const;
  /// True unless process_entries has more to do than to deliver cached entries.
  bool is_idle() const {
    return proposals_.is_empty() && !reported_leader_term_ && !is_replaying();
  }

 private:
  struct Proposal {
    LogIndex index;
    size_t size_bytes = 0;
    CompletionCallback on_done;
  };
  struct Delivery {
    LogIndex last_index;
    Timestamp last_timestamp;
    size_t size_bytes = 0;
  };

  size_t get_replica_byte_limit() const { return context_.options.max_unapplied_bytes / 4; }
  void deliver_committed_entries();
  void deliver_entries(std::span<const LogEntry> entries, size_t size_bytes);
  /// Returns true if this replica may fetch or deliver entries now. Otherwise it is queued, and
  /// polls.
  bool admit_replay();
  void release_replay_ticket();
  void fetch_entries(LogIndex last_index);
  void complete_proposals();
  Proposal take_proposal();
  void report_leadership();

  HostContext& context_;
  BatchedWorker& owner_;
  Replica& replica_;
  const RaftGroup& group_;
  const LogStore& store_;
  StateMachine& state_machine_;
  LogIndex delivered_index_;
  LogIndex applied_index_;
  Timestamp applied_timestamp_;
  SlidingVector<Delivery> deliveries_;
  size_t applying_bytes_ = 0;
  SlidingVector<Proposal> proposals_;
  size_t proposed_bytes_ = 0;
  /// The term in which the state machine was told that it leads, or zero.
  Term reported_leader_term_;
  /// Inside deliver_committed_entries, whose caller goes on to handle what was applied.
  bool is_delivering_ = false;
  /// While set, HostContext::proposed_bytes excludes proposed_bytes_.
  bool is_suspended_ = false;
  /// Set while a fetch is in progress.
  std::optional<Lifetime> fetch_lifetime_;
  /// An element of HostContext::replay_tickets, or zero. It is held until replay_index_ is
  /// applied.
  uint64_t replay_ticket_ = 0;
  /// The last entry that was delivered with replay_ticket_, or zero.
  LogIndex replay_index_;
};

}  // namespace nyala
