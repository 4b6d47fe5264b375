// One replica of a tablet: the state machine that ReplicaHost drives.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "io/environment.h"
#include "io/lifetime.h"
#include "replication/replica_host.h"
#include "replication/state_machine.h"
#include "tablet/tablet_state.h"

namespace nyala {

class Tablet;
struct AppliedBatch;

/// What a tablet needs from its server. Called on the event loop.
class TabletOwner {
 public:
  /// The tablet may be used from add_tablet until remove_tablet.
  virtual void add_tablet(Tablet& tablet) = 0;
  virtual void remove_tablet(Tablet& tablet) = 0;
  virtual Tablet* find_tablet(TabletId tablet_id) = 0;
  virtual void handle_schema_change(Tablet& tablet) = 0;
  /// Called after each apply while the tablet has open transactions, or is closed or split.
  virtual void handle_unresolved_state(Tablet& tablet) = 0;
  /// Called before entries are applied. After false, the owner must call Tablet::resume_apply once
  /// it has memory again.
  virtual bool admit_apply() = 0;
  /// Called instead while TabletStore::needs_split. Returns false if no compaction can run, so that
  /// the tablet must not wait for one. If that happens later, it must call Tablet::resume_apply.
  virtual bool request_split() = 0;
  /// These two enclose an apply on the executor, which may grow the buffers by about `size_bytes`.
  virtual void reserve_apply_memory(size_t size_bytes) = 0;
  virtual void release_apply_memory(size_t size_bytes) = 0;
  /// Returns whether a staged chunk that could not be written may stay in memory.
  virtual bool admit_unwritten_chunk() = 0;
  /// Called when Tablet::has_long_work has changed.
  virtual void handle_long_work_change(Tablet& tablet) = 0;
  /// Called before each slice of long work. After false, the owner must call Tablet::resume_apply.
  virtual bool admit_long_slice(const Tablet& tablet) = 0;
  /// Runs `task` on the executor, with the CPU time that light reads and writes leave.
  virtual void submit_bulk_apply(Task task) = 0;
  /// Called before a small apply. Returns whether it should use submit_small_apply.
  virtual bool should_batch_apply() = 0;
  /// Runs `work`, which does not block, on the executor, and then `on_done` on the event loop.
  virtual void submit_small_apply(Task work, Task on_done) = 0;

 protected:
  ~TabletOwner() = default;
};

/// Decides which thread runs the TabletState. A few small entries apply on the event loop, without
/// a hand-off, or else in a task that other tablets share. Large ones, and those that must read a
/// file, get a task of their own. A tablet has one task at a time, while later entries queue.
///
/// Thread ownership: the event loop, except that open_state constructs it on the executor.
class Tablet final : public StateMachine {
 public:
  Tablet(Environment& environment, TabletOwner& owner, TabletId tablet_id, std::string directory,
         TabletState state);

  void start_replica(Replica& replica) override;
  void apply_entries(std::span<const LogEntry> entries) override;
  /// Bulk entries through `index` then apply at the priority of writes.
  void expedite_applies(LogIndex index) override;
  LogIndex get_flushed_index() const override { return flushed_index_; }
  Term get_restored_term() const override { return state_.get_applied_term(); }
  uint64_t get_disk_bytes() const override { return store_->get_status().disk_bytes; }
  void request_flush() override { is_flush_requested_ = true; }
  void create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) override;
  void handle_leadership_change(bool is_leader) override {
    has_applied_earlier_terms_ = is_leader;
    table_lock_index_ = {};
  }
  void stop_replica(Task on_stopped) override;

  /// Appends an encoded TabletCommand. After an error, which is one of Replica::propose_entry,
  /// `on_done` is dropped. Otherwise it later gets the command's result or kOutcomeUnknown.
  /// A command for which find_closed_rejection has a result is not appended.
  Result<void> propose_command(SharedBytes payload, CommandCallback on_done,
                               ProposalClass proposal_class = ProposalClass::kNormal);
  /// Declares that the last proposal may be the reservation of a transaction with DDL.
  void record_table_lock_proposal() {
    if (!proposals_.empty()) table_lock_index_ = proposals_.back().position.index;
  }
  /// True until the summary includes that proposal.
  bool has_unapplied_table_lock() const { return summary_.applied_index < table_lock_index_; }
  /// Continues after TabletOwner::admit_apply returned false.
  void resume_apply() { run_next_writer_task(); }

  /// Calls `observer` after each change of the summary until it returns true or `token` expires,
  /// and with null if the tablet stops first. It must not call this tablet's other methods.
  void observe_summary(std::weak_ptr<void> token,
                       std::move_only_function<bool(const StateSummary*)> observer);
  /// Calls `inspect` now or when the running apply has finished, unless the tablet stops first.
  /// Replaces a pending call.
  void inspect_transactions(std::move_only_function<void(const TransactionTable&)> inspect);
  /// True while it checks or executes staged chunks, or other work that has outlasted a whole
  /// slice. Unless entries can pass that work, it then takes none and rejects writes, so that it
  /// holds none of the server's log memory.
  bool has_long_work() const { return has_long_work_; }
  size_t get_proposal_count() const { return proposals_.size(); }
  /// True on a leader that has applied every entry of its predecessors.
  bool has_applied_earlier_terms() const { return has_applied_earlier_terms_; }

  /// Null while entries are being applied, or held work is executing.
  const TabletState* find_idle_state() const {
    return is_writer_busy_ || summary_.has_executable_work ? nullptr : &state_;
  }

  /// Each requires !is_in_maintenance(). `on_done` runs later, even if the tablet has stopped.
  /// An error other than a resource error has already failed the replica.
  void start_flush(TaskPriority priority, CompletionCallback on_done);
  void start_compaction(CompletionCallback on_done);
  bool is_in_maintenance() const { return is_in_maintenance_; }
  /// True if the log cannot be trimmed until this tablet flushes.
  bool is_flush_requested() const { return is_flush_requested_; }
  /// The bytes of applied writes that a restart would replay.
  uint64_t get_unflushed_bytes() const { return summary_.applied_bytes - flushed_bytes_; }

  /// Call it for a dropped tablet while the disk is full. If its applies wait, they continue with
  /// TabletState::discard_later_writes. It is opened again unless it is deleted within seconds.
  void discard_waiting_writes();

  /// Runs TabletState::remove_aborted_chunks as soon as no apply and no flush is running.
  void remove_aborted_chunks(std::vector<AbortedBody> later_aborts);
  /// Returns StateSummary::split, also during the callbacks of the entries that follow it.
  const SplitCommand* find_split() const {
    return is_writer_busy_ ? summary_.split.get() : state_.find_split();
  }
  bool has_flushed_split() const { return has_flushed_split_; }
  /// A split has to flush, and so would wait for a compaction. None should start while this is set.
  void set_split_expected(bool is_expected) { is_split_expected_ = is_expected; }
  bool is_split_expected() const { return is_split_expected_; }
  const std::string& get_directory() const { return directory_; }
  /// Searches the entries behind a long dry run. Call it periodically, since a tablet that waits
  /// for its next slice does not.
  void fetch_later_entries();

  /// Runs `work`, which may use the directory, as a bulk apply. `on_done` runs later, even if the
  /// tablet has stopped.
  void run_directory_work(std::move_only_function<Result<void>()> work, CompletionCallback on_done);

  /// Stops serving, and has the replica rebuilt from another.
  void report_failure(const Error& reason);

  TabletId get_tablet_id() const { return tablet_id_; }
  Replica& get_replica() const { return *replica_; }
  /// For its thread-safe methods only.
  const std::shared_ptr<TabletStore>& get_store() const { return store_; }
  const std::shared_ptr<ProducerFiles>& get_producer_files() const {
    return state_.get_producer_files();
  }
  const std::shared_ptr<LoadFiles>& get_load_files() const { return state_.get_load_files(); }
  /// These two describe the last index that was passed to Replica::report_applied.
  const std::shared_ptr<const TabletDescriptor>& get_descriptor() const { return descriptor_; }
  const StateSummary& get_summary() const { return summary_; }
  /// The size of the entries that apply_entries has received.
  uint64_t get_applied_bytes() const { return applied_bytes_; }

 private:
  struct Proposal {
    LogPosition position;
    CommandCallback on_done;
    SharedBytes payload;
  };

  /// A proposed kFence or kForceCommit.
  struct RecoveryStep {
    LogIndex index;
    Term term;
    TransactionHeader header;
  };

  struct PendingFlush {
    TaskPriority priority;
    CompletionCallback on_done;
  };

  struct SummaryObserver {
    std::weak_ptr<void> token;
    std::move_only_function<bool(const StateSummary*)> observer;
  };

  /// It may be submitted to two queues, and runs on the thread that takes it first.
  struct BulkTask {
    void run_once() {
      if (!is_taken.test_and_set()) std::exchange(task, nullptr)();
    }

    Task task;
    std::atomic_flag is_taken;
  };

  bool is_active() const { return !has_failed_ && !on_stopped_; }
  bool has_waiting_entries() const {
    return !queued_entries_.empty() || summary_.has_executable_work;
  }
  bool admit_slice();
  /// Makes admit_slice refuse the next attempt to write a staged chunk, and background work, until
  /// they are due.
  void delay_chunk_write();
  /// Requires !is_writer_busy_, and that queued_entries_ has every delivered entry that is not
  /// applied.
  void update_long_work();
  void set_delivery_suspended(bool is_suspended);
  /// Returns the number of leading entries that it applied.
  size_t apply_inline(std::span<const LogEntry> entries, size_t max_held_bytes);
  void run_next_writer_task();
  void submit_queued_entries();
  void finish_apply(Result<AppliedBatch> batch, size_t reserved_bytes);
  void finish_work();
  /// These two require !is_writer_busy_.
  void answer_recovery_steps();
  void submit_chunk_removal();
  void submit_flush();
  void publish_state();
  void finish_proposal(const LogEntry& entry, CommandResult& result);
  void finish_deferred_proposals(std::vector<DeferredResult> results);
  void fail_proposals(Term last_term);
  void notify_observers(const StateSummary* summary);
  void finish_maintenance(Result<void> result, CompletionCallback on_done);

  /// Returns a task that runs `work` and passes its result to `on_done` on the event loop. It must
  /// run once, and stop_replica waits for it.
  template <class Work, class Callback>
  Task make_work_task(Work work, Callback on_done);
  /// Submits the result of make_work_task. TaskPriority::kLongScan stands for
  /// TabletOwner::submit_bulk_apply.
  template <class Work, class Callback>
  void submit_work(TaskPriority priority, Work work, Callback on_done);

  Environment& environment_;
  TabletOwner& owner_;
  const TabletId tablet_id_;
  const std::string directory_;
  Replica* replica_ = nullptr;

  /// Belongs to an executor task while is_writer_busy_, and to the event loop otherwise.
  TabletState state_;
  bool is_writer_busy_ = false;
  const std::shared_ptr<TabletStore> store_;
  std::shared_ptr<const TabletDescriptor> descriptor_;
  StateSummary summary_;
  uint64_t applied_bytes_ = 0;
  /// The last apply has stopped at the first of queued_entries_.
  bool must_block_ = false;
  /// The previous summary had the same running_work.
  bool is_work_repeated_ = false;
  bool has_long_work_ = false;
  bool is_delivery_suspended_ = false;
  /// The store's slice was admitted for background work, which takes several tasks for it.
  bool has_background_slice_ = false;
  /// Set during delay_chunk_write's delay.
  std::optional<Lifetime> chunk_delay_lifetime_;
  /// Set by discard_waiting_writes.
  std::optional<MonotonicTime> discard_deadline_;

  /// A read or a small command waits for the entries through this one.
  LogIndex expedited_index_;
  /// The last apply that was passed to TabletOwner::submit_bulk_apply, until it is expedited.
  std::weak_ptr<BulkTask> bulk_task_;

  /// Bounded by ReplicaHostOptions::max_unapplied_bytes, as is proposals_.
  std::deque<LogEntry> queued_entries_;
  /// Committed entries behind the prepare of a long dry run, until the running slice ends.
  std::vector<LogEntry> later_entries_;
  /// Set while they are read.
  std::optional<Lifetime> fetch_lifetime_;
  /// In the order of their proposal.
  std::deque<Proposal> proposals_;
  /// Those of proposals_ that may get an early reply, so that other tablets need not wait for this
  /// one's work.
  std::vector<RecoveryStep> recovery_steps_;
  /// Committed and held, so a change of leadership does not end them.
  std::map<LogIndex, CommandCallback> deferred_proposals_;
  std::vector<SummaryObserver> observers_;
  std::move_only_function<void(const TransactionTable&)> pending_inspection_;
  bool has_applied_earlier_terms_ = false;
  LogIndex table_lock_index_;

  /// The argument of remove_aborted_chunks.
  std::optional<std::vector<AbortedBody>> pending_chunk_removal_;
  std::optional<PendingFlush> pending_flush_;
  bool is_in_maintenance_ = false;
  bool is_flush_requested_ = false;
  bool is_split_expected_ = false;
  LogIndex flushed_index_;
  bool has_flushed_split_;
  /// Set while flushed_index_ is zero, unless a split has created the tablet. It is the whole
  /// checkpoint, since there may be no files.
  std::shared_ptr<const TabletDescriptor> initial_descriptor_;
  uint64_t flushed_bytes_ = 0;

  bool has_failed_ = false;
  size_t running_work_count_ = 0;
  Task on_stopped_;
};

}  // namespace nyala
