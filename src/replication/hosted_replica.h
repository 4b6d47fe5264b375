// One replica on a host: connects its Raft group to the WAL, the peers and the state machine.
#pragma once

#include <memory>
#include <optional>

#include "replication/copy/copy_source.h"
#include "replication/copy/copy_target.h"
#include "replication/lifecycle/replica_phase.h"
#include "replication/peer/election_timer.h"

namespace nyala {

/// Even a deleted replica has durable state, so it lives until it is dropped and its ID retired.
/// Thread ownership: the event loop.
class HostedReplica final : public Replica, public BatchedWorker, private RaftDriver {
 public:
  /// Keeps this object alive and, until the state machine stops, the base of its log where it is.
  struct LogPin {
    std::shared_ptr<bool> callback_token;
    std::shared_ptr<bool> checkpoint_token;
  };

  /// A new replica is a RecoveredReplica with only a tablet ID.
  HostedReplica(HostContext& context, CopyTarget& copy_target, RecoveredReplica recovered);

  TabletId get_tablet_id() const override { return tablet_id_; }
  StateMachine& get_state_machine() override { return *phase_.find_runtime()->state_machine; }
  Term get_term() const override { return group_.get_term(); }
  LogIndex get_commit_index() const override { return group_.get_commit_index(); }
  bool is_leader() const override { return group_.is_leader(); }
  bool is_about_to_lead() const override {
    return get_expected_leader() == context_.options.server_id;
  }
  /// Returns the candidate of a takeover, transfer or election that has just begun, or zero.
  ServerId get_expected_leader() const;
  /// True if the leader's ServerCondition is worse than this server's.
  bool has_slow_leader() const;
  LeaderHint get_leader_hint() const override;
  /// For a tombstone: the other members of its last configuration in turn, until a restart.
  LeaderHint choose_former_peer();
  ReplicaStatus get_status() const override;
  bool has_free_disk_space(uint64_t size_bytes) const override;
  bool has_stable_directory() const override {
    return is_running() && !is_copying_ && operations_.is_empty() &&
           phase_.find_runtime()->checkpoint_token.use_count() == 1;
  }
  Result<LogPosition> propose_entry(SharedBytes payload, CompletionCallback on_done,
                                    ProposalClass proposal_class) override;
  void report_applied(LogIndex index) override;
  void set_urgent(bool is_urgent) override;
  void raise_entry_timestamp(Timestamp timestamp) override {
    context_.clock->observe_timestamp(timestamp);
    last_entry_timestamp_ = std::max(last_entry_timestamp_, timestamp);
  }
  Timestamp get_entry_timestamp() const override { return last_entry_timestamp_; }
  void suspend_delivery(LogIndex last_kept_index, Timestamp last_kept_timestamp) override;
  void resume_delivery() override;
  bool fetch_committed_entries(LogIndex first_index, LogStore::FetchCallback on_done) override;
  void report_failure(const Error& reason) override;
  void change_configuration(const ConfigurationChange& change, CompletionCallback on_done) override;
  Result<void> transfer_leadership(ServerId target) override;

  /// Requires is_running().
  void force_single_voter(LogIndex expected_index, uint64_t min_recovery_epoch,
                          CompletionCallback on_done);

  ReplicaState get_state() const { return phase_.get_reported_state(is_copying_); }
  bool is_running() const { return phase_.is_in<phase::Running>(); }
  /// True while a state machine exists or is being opened.
  bool uses_files() const {
    return phase_.find_runtime() != nullptr || phase_.is_in<phase::Opening>();
  }
  bool has_had_data() const {
    return !phase_.is_in<phase::Vacant>() && !phase_.is_in<phase::Creating>();
  }
  std::optional<Error> get_failure() const { return phase_.get_failure(); }
  /// True while an operation, a callback or the HostContext refers to this object.
  bool is_referenced() const;
  /// True while it reads entries back from the WAL, or applies entries that are a second old.
  bool has_apply_backlog() const;
  bool is_catching_up() const;
  bool has_leader() const { return static_cast<bool>(group_.get_leader_id()); }
  /// See ReplicaHost::find_voter_configuration.
  const Configuration* find_voter_configuration() const;
  const RaftGroup& get_group() const { return group_; }
  const LogStore& get_log_store() const { return store_; }
  DirectoryName get_directory_name() const { return {tablet_id_, directory_id_}; }
  /// Increases each time a state machine is started.
  uint64_t get_start_count() const { return start_count_; }
  /// Null unless a state machine runs.
  ReadWaiters* get_read_waiters() const {
    ReplicaRuntime* runtime = phase_.find_runtime();
    return runtime != nullptr && runtime->read_waiters ? &*runtime->read_waiters : nullptr;
  }

  // Events, in hosted_replica.cc.
  void handle_message(ServerId sender, const RaftMessage& message);
  void handle_peer_down(ServerId server_id);
  void handle_peer_up(ServerId server_id);
  void handle_tick();
  void process_work() override;
  void handle_hedge_timeout() override;
  /// Asks for leadership if this replica is ready, and is the first in the order of succession
  /// whose server has capacity. The preferred leader needs none for a slower leader's group.
  /// Returns whether it asked.
  bool request_leadership(bool has_capacity);
  /// Offers to lead if the leader's server is above its capacity. With this group, this server
  /// would have `load_permille` of its own. Returns whether it offered.
  bool offer_relief(uint64_t load_permille);
  /// True if this replica could serve at once, and has not started too many takeovers.
  bool may_take_over() const;
  /// Starts an election against the present leader, if may_take_over(). Returns whether it did.
  bool take_over_leadership();
  /// True if `voter` is before this replica in the order of succession.
  bool is_preceded_by(ServerId voter) const { return election_timer_.is_preceded_by(voter); }
  /// Starts a transfer to any suitable voter. Returns false if it leads no longer, or if no other
  /// voter is up.
  bool resign_leadership();

  // Verification of the disk, in replica_verification.cc. See RaftGroup for the methods.
  void begin_verification(bool has_lost_writes);
  void trust_state();

  // Log trimming, in replica_retention.cc.
  /// Discards the entries before `position` that nothing needs. With `honors_anchors` false, those
  /// that only other replicas need are discarded too.
  void discard_entries_before(WalPosition position, bool honors_anchors);
  /// Returns true if a flush would release entries before `position`.
  bool needs_flush_before(WalPosition position) const;
  /// Asks for that flush, at most once a second.
  void request_flush_before(WalPosition position);
  /// Appends the replica's record again if the latest one is before `position`, unless the replica
  /// is dropped and its ID retired.
  void rewrite_record_before(WalPosition position);
  /// Waits a few seconds at most for a flush of what is applied.
  void create_checkpoint(CheckpointCallback on_done);
  /// Requires is_running().
  LogPin pin_log() const { return {callback_token_, phase_.find_runtime()->checkpoint_token}; }
  bool is_pin_valid(const LogPin& pin) const {
    return is_running() && pin.checkpoint_token == phase_.find_runtime()->checkpoint_token;
  }

  // Changes of the replica's data, in replica_lifecycle.cc. They run one at a time, in order.
  void open_replica();
  void create_replica(Configuration configuration, std::string metadata,
                      CompletionCallback on_done);
  void remove_replica(LogIndex configuration_index, CompletionCallback on_done);
  void discard_replica(CompletionCallback on_done);
  void drop_replica(CompletionCallback on_done);
  /// Restarts the state machine from `directory_id`, which holds a checkpoint that was created
  /// after `pin`. If the pin is no longer valid, it removes that directory instead.
  void switch_directory(DirectoryId directory_id, LogPin pin);

 private:
  /// The parts of ReplicaStatus whose changes are reported.
  struct StatusSummary {
    ReplicaState state = ReplicaState::kOpening;
    Term term;
    ServerId leader_id;
    LogIndex committed_configuration_index;
    LogIndex latest_configuration_index;
    bool has_caught_up_learner = false;
    bool is_waiting = false;
    bool is_catching_up = false;
    /// The masters drop a tablet without draining it if a majority has no entry.
    bool is_log_empty = true;
    /// The masters complete a split once the leaders of its successors report this.
    bool is_leader_with_commit = false;

    bool operator==(const StatusSummary&) const = default;
  };

  /// The last append that the WAL had no space for.
  struct DroppedAppend {
    ServerId sender;
    Term term;
    EntryId last_id;
  };

  void send_message(ServerId target, const RaftMessage& message) override;
  void persist_state() override;
  void persist_entry(const LogEntry& entry) override;
  void fetch_entries(ServerId target, LogIndex first_index) override;
  Timestamp issue_timestamp() override;
  void advance_clock(Timestamp timestamp) override { context_.clock->observe_timestamp(timestamp); }
  Timestamp get_clock_upper_bound() override {
    return context_.clock->get_covering_clock_upper_bound();
  }
  bool is_peer_up(ServerId server_id) const override;
  bool can_send_entries(ServerId server_id) override;
  void schedule_election(ElectionTrigger trigger) override;
  void handle_leadership_loss() override;

  /// Null unless a state machine runs.
  LogApplier* get_applier() const {
    ReplicaRuntime* runtime = phase_.find_runtime();
    return runtime != nullptr && runtime->applier ? &*runtime->applier : nullptr;
  }
  /// Requires is_running().
  LogIndex get_flushed_index() const {
    return phase_.find_runtime()->state_machine->get_flushed_index();
  }
  /// Requires a leader.
  Timestamp get_next_entry_timestamp() const {
    return std::max(last_entry_timestamp_, context_.entry_timestamp_floor) + 1;
  }
  bool is_record_durable() const;
  /// Returns false if `append` is dropped because the WAL has no space for its entries.
  bool admit_append(ServerId sender, const RaftMessage& append);
  /// True if this leader has a majority only with followers whose disks are full.
  bool needs_full_voters() const;
  /// Call it at each tick of a leader. True once entries have long been waiting for full followers,
  /// which can elect a leader without those entries.
  bool is_blocked_by_full_voters();
  /// True if the other voters that replicate form a majority with this leader.
  bool has_majority_without(ServerId server_id) const;
  /// True if the followers that are not slow can elect a leader without this one.
  bool has_fast_majority() const;
  bool may_lead() const;
  /// True if this replica could serve at once, and the leader is no faster.
  bool is_ready_to_succeed() const;
  /// Takes the answer to offer_relief from HostContext::excess_leader_count.
  bool accept_relief(uint64_t load_permille);
  /// True if neither the leader nor a voter that is up and has capacity precedes this one.
  bool is_first_with_capacity() const;
  Result<void> check_leadership() const;
  Result<void> check_proposal_capacity(ProposalClass proposal_class, size_t size_bytes) const;
  void start_campaign();
  /// Makes get_expected_leader return `server_id` until `term` has a leader, or for a few round
  /// trips.
  void expect_leader(ServerId server_id, Term term);
  void handle_leader_tick();
  /// For a host whose disk is full, or that is isolated from the masters.
  void transfer_leadership_if_impaired();
  /// Call it at each tick of a leader. It serves nothing until it has applied the first entry of
  /// its term, so it periodically invites the followers that have applied that entry to take over.
  void offer_leadership_if_lagging();
  void handle_leadership_offer(LogIndex term_start_index);
  void handle_verification_tick();
  void choose_quorum();
  void update_durable_index();
  bool is_apply_due() const;
  bool has_apply_batch() const;
  void evict_entries();
  void track_catch_up(const RaftMessage& append);
  void report_status_change();
  LogIndex find_committed_index_before(WalPosition position) const;
  bool retains_log_for_down_member() const;
  /// Returns the index after which other replicas need this one's entries.
  LogIndex get_anchored_index() const;
  /// Anchors the entries after `index` for some seconds, until a leader says what it needs.
  void retain_log(LogIndex index);
  void wait_for_flush(LogIndex index, MonotonicTime deadline, CheckpointCallback on_done);
  void open_checkpoint(CheckpointCallback on_done);

  /// Queues `operation`, which must lead to one call of finish_operation.
  void enqueue_operation(Task operation);
  /// The same for a request, which is rejected if many are queued.
  void enqueue_request(std::move_only_function<void(CompletionCallback)> operation,
                       CompletionCallback on_done);
  void finish_operation();
  void open_state_machine(Task on_done);
  Result<void> start_state_machine(Result<std::unique_ptr<StateMachine>> opened);
  /// `on_stopped` must leave phase::Stopping.
  void stop_state_machine(Task on_stopped);
  /// Enters phase::Failed, and decides between reopening and a copy.
  void enter_failure(Error failure);
  /// A damaged replica may have the only log that can win an election. If no leader appears, it
  /// leads until that log has committed, once per failure.
  void hand_over_log(phase::Failed& failed);
  void reopen_if_due(phase::Failed& failed);
  /// Switches durably to new data, or none, and then removes the old directory.
  void replace_data(StoredState state, CopiedReplica data, Task on_durable);
  void delete_data(StoredState state, CompletionCallback on_done);
  void handle_copy_offer(ServerId leader_id, const RaftMessage& offer);
  void install_copy(CopiedReplica copied, uint64_t deletion_count);

  HostContext& context_;
  CopyTarget& copy_target_;
  const TabletId tablet_id_;
  DirectoryId directory_id_;
  /// Of the latest ReplicaRecord.
  std::optional<WalPosition> record_position_;
  LogStore store_;
  RaftGroup group_;
  ElectionTimer election_timer_;
  ReplicaPhase phase_;
  /// Each callback that can outlive a drop holds a copy.
  const std::shared_ptr<bool> callback_token_ = std::make_shared<bool>();
  std::optional<DroppedAppend> dropped_append_;

  /// Of the last entry that this replica has stamped, unless raise_entry_timestamp has followed.
  Term last_entry_term_;
  Timestamp last_entry_timestamp_;
  uint64_t start_count_ = 0;
  /// A follower's periodic apply is scheduled.
  bool is_apply_tick_ = false;
  /// Set by set_urgent: the last commit index that was sent to all followers.
  std::optional<LogIndex> urgent_commit_index_;
  /// Entries wait for a follower that is left behind, so the next tick tries again.
  bool has_withheld_entries_ = false;
  size_t accounted_cached_bytes_ = 0;
  StatusSummary reported_status_;
  /// While true, only a change of state or of this leader epoch can change the status.
  bool is_membership_settled_ = false;
  uint64_t reported_leader_epoch_ = 0;
  size_t quorumless_tick_count_ = 0;
  /// The ticks at which full followers have kept the commit index at blocked_commit_index_.
  size_t blocked_tick_count_ = 0;
  LogIndex blocked_commit_index_;
  uint64_t next_campaign_tick_ = 0;
  /// These three are set by expect_leader.
  ServerId expected_leader_id_;
  Term expected_term_;
  MonotonicTime expectation_end_time_;
  /// Each takeover moves it ahead, and none starts while it is too far in the future.
  uint64_t takeover_debt_tick_ = 0;
  /// The last index of the log at the last two ticks, the latest first.
  std::array<LogIndex, 2> tick_indexes_{};
  size_t transfer_tick_count_ = 0;
  uint64_t next_transfer_tick_ = 0;
  /// The ticks for which the first entry of this leader's term has been committed but not applied.
  size_t backlog_tick_count_ = 0;
  /// The last leader other than this replica.
  ServerId previous_leader_id_;
  /// That of the clock at the last proposal.
  uint64_t clock_step_count_ = 0;

  /// Of the current files, since they last ran for some minutes.
  size_t failure_count_ = 0;
  bool is_copying_ = false;
  /// A leader's term and commit index, from a gap before its entries until the log is near its end.
  EntryId catch_up_target_;
  size_t copy_count_ = 0;
  uint64_t next_copy_tick_ = 0;
  SlidingVector<Task> operations_;
  /// Counts removals, each of which cancels a copy.
  uint64_t deletion_count_ = 0;
  /// The index of the latest configuration that an offer or a removal has named.
  LogIndex membership_index_;
  /// For choose_former_peer.
  std::vector<Member> former_peers_;

  uint64_t next_flush_request_tick_ = 0;

  LogIndex retained_index_;
  uint64_t retention_end_tick_ = 0;
};

}  // namespace nyala
