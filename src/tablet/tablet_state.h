// The deterministic state of a tablet: what its log entries mean.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "raft/log_entry.h"
#include "storage/tablet_store.h"
#include "tablet/deduplication/producer_archive.h"
#include "tablet/deduplication/retry_records.h"
#include "tablet/snapshot_leases.h"
#include "tablet/transaction/transaction_table.h"

namespace nyala {

/// Counters that only increase, and facts that a maintenance policy needs.
struct StateSummary {
  LogIndex applied_index;
  /// The timestamp of the last applied entry.
  Timestamp log_time;
  /// Includes a schema change that waits for prepared transactions.
  uint32_t newest_schema_version = 0;
  /// Earlier snapshots have no rows and are always servable, so that adding a range to a table does
  /// not invalidate its leased snapshots. Zero unless the table has ranges.
  Timestamp empty_until;
  /// The rows and payload bytes of the writes that were applied since the state was opened.
  uint64_t applied_row_count = 0;
  uint64_t applied_bytes = 0;
  /// These two include the records of transactions. The size omits what counts as a write buffer.
  size_t retry_record_bytes = 0;
  bool has_expiring_retry_records = false;
  size_t lease_count = 0;
  Timestamp oldest_leased_timestamp = kMaxTimestamp;
  Timestamp next_lease_expiry = kMaxTimestamp;

  /// No snapshot from this timestamp on is complete, because work waits for a decision or for
  /// execute_blocked_work.
  Timestamp first_unexecuted_time = kMaxTimestamp;
  /// If set, first_queued_time replaces first_unexecuted_time for all other keys.
  std::shared_ptr<const BacklogKeys> backlog_keys;
  Timestamp first_queued_time = kMaxTimestamp;
  /// The timestamp of the first prepare without a decision.
  Timestamp first_undecided_time = kMaxTimestamp;
  /// That prepare is of a transaction with DDL, which excludes all others.
  bool has_undecided_ddl = false;
  /// The least Work::age of the reservations of transactions with DDL, which cover all keys.
  Timestamp ddl_reservation_age = kMaxTimestamp;
  /// Of the transactions with several tablets. Another tablet may have shown it to a reader.
  Timestamp max_commit_time;
  /// The same for those that included DDL.
  Timestamp catalog_commit_time;
  /// The tablet takes no write and serves no snapshot from this timestamp on.
  Timestamp close_time = kMaxTimestamp;
  /// Set once the split has taken effect.
  std::shared_ptr<const SplitCommand> split;
  /// The tablet that was created empty and has been split into this one, or 0.
  TabletId origin_id;
  size_t held_bytes = 0;
  /// The part of retry_record_bytes that row marks take.
  size_t mark_bytes = 0;
  IntentSummary intents;
  /// The size of the staging files, which may include executed ones until the next flush.
  uint64_t staged_bytes = 0;
  /// Commits that other participants may still ask about.
  size_t unpurged_count = 0;
  /// A prepare, a reservation or staged chunks wait for a coordinator.
  bool has_open_transactions = false;
  /// See TransactionTable::has_only_plain_prepares.
  bool has_only_plain_prepares = true;
  /// Work waits for a locked or reserved key.
  bool has_parked_work = false;
  bool has_executable_work = false;
  /// See TransactionTable::has_unwritten_chunk.
  bool has_unwritten_chunk = false;
  std::optional<RunningWork> running_work;
  std::optional<RunningWork> background_work;
  /// No further entry applies until the backlog, which is the background work, has ended.
  bool awaits_backlog = false;
  /// See TransactionTable::get_abort_search_index.
  LogIndex abort_search_index;
  /// See TransactionTable for these two.
  std::shared_ptr<const std::vector<AbortedBody>> aborted_bodies;
  bool has_aborted_files = false;
};

/// A flush of the rows and of everything else at the same applied index.
struct StateFlush {
  /// See FlushJob::run_flush.
  Result<void> run_flush();

  std::unique_ptr<FlushJob> job;
  StagingDirectory staging;
  std::vector<StagingFile> staging_files;
  LogIndex applied_index;
  bool may_have_obsolete_files = false;
  std::shared_ptr<ProducerFiles> producer_files;
  Result<void> spill_result;
  /// Null unless the flush has added a file of producers' records.
  std::move_only_function<Result<void>(ProducerFiles&)> merge_producer_files;
  std::shared_ptr<LoadFiles> load_files;
  /// The arguments of LoadFiles::remove_obsolete_files.
  std::vector<LoadFileId> obsolete_load_files;
  Timestamp log_time;
};

/// The rows, the descriptor, the retry records, the leases and the transactions. They are flushed
/// together at one applied index, so recovery and copies never separate a write from its retry
/// record. One thread uses it at a time; the store's thread-safe methods may be called
/// concurrently.
class TabletState {
 public:
  /// Writes an empty tablet to `directory`, durably. Blocks.
  static Result<void> create_state(StorageContext& context, FileSystem& file_system,
                                   const std::string& directory, TabletDescriptor descriptor);
  /// Opens the state of the last flush. Without a flush, the result is an empty tablet with the
  /// encoded `initial_descriptor`, if there is one. Blocks.
  static Result<TabletState> open_state(StorageContext& context, FileSystem& file_system,
                                        const std::string& directory,
                                        const std::optional<std::string>& initial_descriptor = {});
  /// Writes the initial state of one half of a split tablet to the empty `directory`, durably.
  /// Blocks. kUnavailable unless the tablet in `parent_directory` has flushed since its split.
  static Result<void> create_successor_state(StorageContext& context, FileSystem& file_system,
                                             const std::string& parent_directory,
                                             const std::string& directory, TabletId parent_id,
                                             uint32_t half_index);
  /// These two return the files besides the store's to which the flush with `mark` refers.
  static Result<std::vector<StagingFile>> list_staging_files(const FlushMark& mark);
  static Result<std::vector<RecordFile>> list_producer_files(const FlushMark& mark);

  /// Applies the next entry and sets `result`. With kMustNotBlock it returns false if a file has to
  /// be read; the entry must then be applied again. After an error the replica must be rebuilt.
  /// If a slice ends, the rest of a write becomes executable work. Requires !has_executable_work().
  /// It also returns false if the slice ends within the dry run of a prepare, or in a load file.
  Result<bool> apply_entry(const LogEntry& entry, ApplyMode mode, CommandResult& result);
  /// True if an entry has released held work, which must execute before the next entry applies.
  bool has_executable_work() const { return transactions_.get_queue().has_executable_work(); }
  /// Executes about `remaining_bytes` of that work, subtracts what it has used, and appends the
  /// results of the entries that were deferred. It stops at the end of a slice and, with
  /// kMustNotBlock, before a file read. A flush may happen between two calls. Errors are those of
  /// apply_entry.
  Result<void> execute_blocked_work(ApplyMode mode, size_t& remaining_bytes,
                                    std::vector<DeferredResult>& results);
  /// Continues StateSummary::background_work, for a few milliseconds unless entries have to wait
  /// for its end. Does nothing unless staged work is allowed. Blocks.
  Result<void> run_background_work(std::vector<DeferredResult>& results);
  /// See TransactionTable. Call it before the prepare is applied again.
  void skip_aborted_dry_run(std::span<const LogEntry> later_entries) {
    transactions_.skip_aborted_dry_run(later_entries);
  }
  /// Removes the staging files of aborted transactions, including those of `later_aborts`, which
  /// another replica has applied. Requires that no flush is running. Blocks.
  void remove_aborted_chunks(std::span<const AbortedBody> later_aborts);
  /// While false, the work on staged chunks stops before it takes memory.
  void set_staged_work_allowed(bool is_allowed) { is_staged_work_allowed_ = is_allowed; }
  /// While false, an entry whose staged chunk cannot be written stays unapplied.
  void set_unwritten_chunks_allowed(bool is_allowed) { may_hold_unwritten_chunks_ = is_allowed; }
  /// While false, the steps of transactions get no reply.
  void set_has_proposals(bool has_proposals) { has_proposals_ = has_proposals; }
  /// Lets a dropped tablet resolve its transactions without memory or disk space. No further row is
  /// written. Snapshots that would include one never become complete, and results that may depend
  /// on one are kOutcomeUnknown. A producer's write and a vote of an earlier version's log give
  /// kDiskFull. No flush may follow.
  void discard_later_writes();
  /// See TabletStore::begin_flush. It first moves the producers' records to a file, which blocks,
  /// if they are large or with `must_spill`.
  StateFlush begin_flush(bool must_spill = false);
  /// Returns nothing if no producer has a record.
  std::optional<ProducerCapture> capture_producers() const;

  const TransactionTable& get_transactions() const { return transactions_; }
  const std::shared_ptr<TabletStore>& get_store() const { return store_; }
  /// These pointers never change, so any thread may call these two.
  const std::shared_ptr<LoadFiles>& get_load_files() const { return load_files_; }
  const std::shared_ptr<ProducerFiles>& get_producer_files() const { return producer_files_; }
  const std::shared_ptr<const TabletDescriptor>& get_descriptor() const { return descriptor_; }
  StateSummary get_summary() const;
  const RetryRecords& get_retry_records() const { return retry_records_; }
  /// Zero if no entry has been applied since a flush of a release before 0.5.0.
  Term get_applied_term() const { return applied_term_; }
  /// True while a schema change or a split waits for the prepared transactions.
  bool is_altering() const { return pending_descriptor_ || (split_ && !is_split_); }
  /// Returns StateSummary::split.
  const SplitCommand* find_split() const { return is_split_ ? split_.get() : nullptr; }

 private:
  TabletState(std::shared_ptr<TabletStore> store, TabletDescriptor descriptor,
              FileSystem& file_system, const std::string& directory,
              std::vector<RecordFile> producer_files = {});

  static TabletState make_empty_state(StorageContext& context, FileSystem& file_system,
                                      const std::string& directory, TabletDescriptor descriptor);
  Result<bool> apply_command(TabletCommand& command, const LogEntry& entry, ApplyMode mode,
                             CommandResult& result);
  Result<bool> apply_step(const TransactionCommand& command, const LogEntry& entry, ApplyMode mode,
                          CommandResult& result);
  /// These two are in load/attach_command.cc.
  Result<bool> apply_attach(const AttachCommand& command, Timestamp timestamp, ApplyMode mode,
                            CommandResult& result);
  Result<void> check_attach(const AttachCommand& command, Timestamp timestamp) const;
  /// Requires !has_executable_work().
  void finish_entry();
  /// Cancels the pending split, or has it take effect, if either is due.
  void advance_split();
  /// Continues after the rows that have `earlier_outcomes`, and extends them if it returns false.
  Result<bool> apply_write(const WriteCommand& command, Timestamp timestamp, ApplyMode mode,
                           RowOutcomes& earlier_outcomes, CommandResult& result);
  /// Returns the result of a write that must not be applied, or nothing.
  std::optional<CommandResult> check_write(const WriteCommand& command, Timestamp timestamp) const;
  /// Returns the least version for writes that the commit of `id` would set, or 0.
  uint32_t find_min_write_version(TransactionId id) const;
  /// Requires that the store has the schema of `descriptor`.
  void set_descriptor(TabletDescriptor descriptor);
  void apply_alter(AlterCommand command);
  const TabletDescriptor& get_newest_descriptor() const {
    return pending_descriptor_ ? *pending_descriptor_ : *descriptor_;
  }
  /// Includes the backlog.
  Timestamp get_first_unexecuted_time() const;
  bool discards_writes() const { return first_discarded_time_ != kMaxTimestamp; }
  Result<void> execute_queue(ApplyMode mode, size_t& remaining_bytes,
                             std::vector<DeferredResult>& results);
  ExecutionContext make_context(ApplyMode mode) {
    return {*store_,
            *descriptor_->schema,
            staging_,
            mode,
            catalog_commit_time_,
            last_write_time_,
            restored_write_time_,
            descriptor_->min_logged_version,
            is_staged_work_allowed_ && mode == ApplyMode::kMayBlock,
            discards_writes(),
            may_hold_unwritten_chunks_,
            transactions_.find_backlog(),
            transactions_.find_early_dry_run(),
            has_proposals_};
  }
  Result<void> apply_lease(const LeaseCommand& command, Timestamp timestamp);
  void update_history_policy();
  void count_staged_bytes();
  /// Returns the memory of producers' records that the next flush frees.
  size_t get_spilled_bytes() const;

  std::shared_ptr<TabletStore> store_;
  std::shared_ptr<const TabletDescriptor> descriptor_;
  RetryRecords retry_records_;
  std::shared_ptr<ProducerFiles> producer_files_;
  std::shared_ptr<LoadFiles> load_files_;
  /// Those that the entries since the last flush began have named.
  std::vector<LoadFileId> obsolete_load_files_;
  SnapshotLeases leases_;
  StagingDirectory staging_;
  TransactionTable transactions_;
  /// A schema change waits for the prepared transactions, which were validated without it.
  std::optional<TabletDescriptor> pending_descriptor_;
  /// Pending unless is_split_. From then on, only transactions_ and the log position change, so
  /// that every later flush of any replica gives the successors the same state.
  std::shared_ptr<const SplitCommand> split_;
  bool is_split_ = false;
  TabletId origin_id_;
  bool has_staged_files_ = false;
  bool is_staged_work_allowed_ = true;
  bool may_hold_unwritten_chunks_ = true;
  bool has_proposals_ = true;
  uint64_t staged_bytes_ = 0;
  LogIndex applied_index_;
  Term applied_term_;
  Timestamp log_time_;
  TombstoneClock tombstone_clock_;
  Timestamp empty_until_;
  Timestamp first_discarded_time_ = kMaxTimestamp;
  Timestamp catalog_commit_time_;
  /// An upper bound after a state of format version 2 was opened, so no vote may depend on it.
  Timestamp last_write_time_;
  Timestamp restored_write_time_;
  uint64_t applied_row_count_ = 0;
  uint64_t applied_bytes_ = 0;
};

}  // namespace nyala
