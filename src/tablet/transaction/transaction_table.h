// A tablet's part in atomic commits: what each TransactionStep in its log means.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <vector>

#include "tablet/apply/abort_search.h"
#include "tablet/apply/dry_run.h"
#include "tablet/apply/work_queue.h"
#include "tablet/apply/write_backlog.h"
#include "tablet/tablet_command.h"

namespace nyala {

/// What a tablet knows of a coordinator's latest attempt.
struct TransactionRecord {
  uint64_t sequence = 0;
  Timestamp attempt_time;
  /// Until then the record stays, whatever its state.
  Timestamp expiry_time;
  /// Of the last step, so that an observer can tell whether the coordinator is active.
  LogIndex last_index;
  /// With kPrepared, a rejection or an error means that the dry run has voted no.
  TransactionReply reply;
  /// Set while another participant may need this one's decision, or this one needs another's.
  SharedBytes participants;
  bool is_fenced = false;
  /// The replica has omitted the dry run, because it discards writes. No flush follows that.
  bool is_vote_unknown = false;
  /// Its work is ordered or parked.
  bool is_executing = false;
  /// The entries whose reply follows the execution. Not saved, since proposals end with a process.
  absl::InlinedVector<LogIndex, 2> waiting_indexes;
};

/// State that only a message can end. Without the coordinator, the tablet's leader must send it.
struct UnresolvedTransaction {
  /// kChecking is a prepare whose dry run is unfinished.
  enum class Kind : uint8_t { kPrepared, kChecking, kCommitted, kReserved, kStaged };

  Kind kind;
  TransactionId id;
  Timestamp attempt_time;
  LogIndex last_index;
  bool is_fenced = false;
  /// See TabletStep::participants.
  SharedBytes participants;
  /// See TransactionHeader. Only for kPrepared and kChecking.
  Timestamp min_commit_time;
  /// Only for kChecking.
  uint64_t earlier_attempt_count = 0;
};

/// Staged chunks that the entry at `abort_index` has dropped unexecuted.
struct AbortedBody {
  ClientId coordinator_id;
  uint64_t first_sequence = 0;
  LogIndex abort_index;
};

struct RunningWork {
  /// As in Work.
  TransactionId transaction_id;
  LogIndex write_index;
  bool is_dry_run = false;
  bool has_staged_chunks = false;

  friend bool operator==(const RunningWork&, const RunningWork&) = default;
};

/// Every answer is a function of the log. Not thread-safe.
/// Invariant: a record is kPrepared if and only if the queue has its prepared work.
class TransactionTable {
 public:
  /// Sets `result`, or returns false without an effect if it would have to block or if the slice
  /// ends. The next call must then repeat the step. While `is_altering`, every vote is a conflict,
  /// so that the prepared transactions drain.
  Result<bool> apply_step(const ExecutionContext& context, const TransactionCommand& command,
                          LogIndex index, Timestamp timestamp, bool is_altering,
                          CommandResult& result);
  /// Executes one chunk of the queue's executable work, which must be a transaction. Returns false
  /// if it would have to block or if the slice ends.
  Result<bool> execute_chunk(const ExecutionContext& context, std::vector<DeferredResult>& results);
  /// Frees memory. Visits the records at most four times per kRetryWindow of log time.
  void remove_expired_records(Timestamp log_time);

  /// Closes the tablet, and fixes the commits that its successors inherit. Requires that no
  /// prepared transaction is undecided.
  void close_for_split(Timestamp timestamp);
  /// Returns what each half of a split tablet starts with. The other participants of its
  /// transactions continue to ask this table.
  TransactionTable make_successor_table() const;
  /// From `timestamp` on, the tablet takes no new work, because it is being deleted.
  void close_tablet(Timestamp timestamp) { close_time_ = std::min(close_time_, timestamp); }
  Timestamp get_close_time() const { return close_time_; }
  /// Returns the greatest timestamp that a decision in this log has committed.
  Timestamp get_max_commit_time() const { return max_commit_time_; }

  /// Returns the dry run or the executable work that must finish before the next entry.
  std::optional<RunningWork> find_running_work() const;
  /// Returns the work that later entries need not wait for: the backlog, or else an early dry run.
  std::optional<RunningWork> find_background_work() const;
  /// True if the prepare of the coordinator would have to wait for that work, and all entries with
  /// it.
  bool must_delay_prepare(ClientId coordinator_id) const {
    return staged_bodies_.contains(coordinator_id) && find_background_work();
  }
  /// Continues it, and returns the bytes of the staged chunks that it has finished executing.
  /// Requires a `context` without a backlog. Blocks.
  Result<size_t> run_background_work(const ExecutionContext& context,
                                     std::vector<DeferredResult>& results);
  /// Moves the queue's executable work to a new backlog, if it has staged chunks.
  bool try_start_backlog(TabletStore& store);
  WriteBacklog* find_backlog() { return backlog_ ? &*backlog_ : nullptr; }
  const WriteBacklog* find_backlog() const { return backlog_ ? &*backlog_ : nullptr; }
  EarlyDryRun* find_early_dry_run() { return early_dry_run_ ? &*early_dry_run_ : nullptr; }
  /// Returns the index of the first entry that skip_aborted_dry_run needs, or zero.
  LogIndex get_abort_search_index() const {
    return abort_search_ != nullptr ? abort_search_->get_next_index() : LogIndex{};
  }
  /// True if the next apply ends the unfinished prepare without a further slice of its dry run.
  bool is_dry_run_aborted() const {
    return abort_search_ != nullptr && abort_search_->has_found_abort();
  }
  /// Makes the unfinished prepare vote no if `later_entries`, which must be committed, abort it.
  /// Only the replies to its steps then differ between replicas. Does not block.
  void skip_aborted_dry_run(std::span<const LogEntry> later_entries) {
    if (abort_search_ != nullptr) abort_search_->search_entries(later_entries);
  }
  /// Returns a reply to the unapplied kFence or kForceCommit at `index`, if the entries before it
  /// cannot change whether the attempt has committed.
  std::optional<CommandReply> find_early_reply(const TransactionHeader& header,
                                               LogIndex index) const;
  /// False if no entry up to `log_time` was a step of the attempt that could have an effect.
  bool may_have_seen_attempt(const TransactionHeader& header, Timestamp log_time) const;

  /// Returns the last few, the newest first, or null.
  const std::shared_ptr<const std::vector<AbortedBody>>& get_aborted_bodies() const {
    return aborted_bodies_;
  }
  /// Calls TransactionBody::discard_chunks for the selected bodies among the undecided ones.
  void discard_chunks(const std::function<bool(ClientId, const TransactionBody&)>& should_discard);
  /// The files of aborted and discarded bodies may be removed without a flush.
  bool has_aborted_files() const { return !aborted_files_.empty(); }
  std::vector<StagingFile> take_aborted_files() { return std::exchange(aborted_files_, {}); }

  WorkQueue& get_queue() { return queue_; }
  const WorkQueue& get_queue() const { return queue_; }
  /// Includes the commits whose attempt_time is below `commit_bound`.
  std::vector<UnresolvedTransaction> list_unresolved(Timestamp commit_bound) const;
  /// True if list_unresolved has only prepares that have voted and are not fenced.
  bool has_only_plain_prepares() const {
    return queue_.get_reservations().empty() && staged_bodies_.empty() &&
           abort_search_ == nullptr && queue_.get_first_undecided_time() > last_fence_time_;
  }
  /// The number of commits that other participants may still ask about.
  size_t get_unpurged_count() const { return unpurged_count_; }
  bool has_staged_chunks() const { return !staged_bodies_.empty(); }
  /// The next entry stages a chunk, and its last write failed.
  bool has_unwritten_chunk() const { return has_unwritten_chunk_; }
  bool has_records() const {
    return !records_.empty() || (!inherited_commits_.empty() && close_time_ == kMaxTimestamp);
  }
  void evict_marks(uint64_t max_bytes) { marks_.evict_oldest_marks(max_bytes); }
  size_t get_mark_bytes() const { return marks_.get_size_bytes(); }
  const IntentSummary& get_intents() const { return marks_.get_intents().get_summary(); }
  /// Excludes the queue.
  size_t get_memory_bytes() const;
  std::vector<StagingFile> list_staging_files() const;

 private:
  friend struct SavedTransactions;

  struct Step;

  bool is_expired(ClientId coordinator_id, const TransactionRecord& record,
                  Timestamp log_time) const;
  /// Returns null if the step is to be answered with kUnknown.
  Result<TransactionRecord*> find_record(const TransactionHeader& header, Timestamp timestamp);
  Result<bool> dispatch_step(const Step& step);
  bool stage_chunk(const Step& step);
  /// Returns nothing, and aborts the attempt, if the tablet is closed or lacks a staged chunk.
  std::optional<Work> make_work(const Step& step);
  Result<bool> prepare_work(const Step& step);
  /// Starts or continues dry_run_. See DryRun::verify_operations.
  Result<bool> verify_work(const ExecutionContext& context, const Work& work, Timestamp timestamp,
                           TransactionReply& reply);
  /// Like verify_work, but includes the bounds of the keys that `work` shares.
  Result<bool> verify_vote(const Step& step, const Work& work, TransactionReply& reply);
  /// Like verify_vote, but omits a dry run whose vote cannot matter.
  Result<bool> compute_vote(const Step& step, const Work& work, TransactionReply& reply);
  void end_dry_run();
  /// Call it once per vote. It may add a rejection to `reply`.
  void update_marks(const Work& work, Timestamp timestamp, TransactionReply& reply);
  void enqueue_local_work(const Step& step);
  void finish_execution(TransactionRecord& record, std::vector<DeferredResult>& results);
  /// False if the step must wait for the end of the backlog.
  bool admit_step(const TransactionCommand& command, Timestamp timestamp);
  Result<size_t> apply_backlog(const ExecutionContext& context,
                               std::vector<DeferredResult>& results);
  /// Requires that the coordinator has reserved its keys, and that no other work uses them.
  void start_early_dry_run(const TransactionHeader& header, Timestamp timestamp);
  /// Returns null unless its result is that of a new dry run of `work`.
  std::unique_ptr<DryRun> take_early_dry_run(const Work& work);
  void remove_early_dry_run(ClientId coordinator_id);
  /// The marks of one tablet's `work` count from its execution, so they miss the votes that were
  /// logged while it was blocked. Returns true, and queues empty work that delays its reply, if one
  /// of those is undecided. The read that follows the reply then includes their commits.
  bool wait_for_later_votes(const Work& work, Timestamp timestamp);
  Result<void> commit_work(const Step& step);
  void abort_attempt(const Step& step);
  void abort_staged_body(ClientId coordinator_id, LogIndex index);
  void forget_commit(TransactionRecord& record);
  /// Takes back the staged chunks of `work`, for another attempt.
  void retain_staged_chunks(Work work);

  std::map<ClientId, TransactionRecord> records_;
  /// Each coordinator's last commit on the tablets that were split into this one, and after
  /// close_for_split on this one too. They only answer kCommit, and do not expire once it is
  /// closed.
  std::map<ClientId, TransactionRecord> inherited_commits_;
  /// The chunks that no work in the queue owns.
  std::map<ClientId, TransactionBody> staged_bodies_;
  std::shared_ptr<const std::vector<AbortedBody>> aborted_bodies_;
  std::vector<StagingFile> aborted_files_;
  bool has_unwritten_chunk_ = false;
  WorkQueue queue_;
  RowMarks marks_;
  /// Set between its slices. It belongs to the next entry, or to the executable work.
  std::unique_ptr<DryRun> dry_run_;
  /// Set while dry_run_ is that of a prepare with holds_rejected_work.
  std::unique_ptr<AbortSearch> abort_search_;
  std::optional<EarlyDryRun> early_dry_run_;
  std::optional<WriteBacklog> backlog_;
  Timestamp max_commit_time_;
  Timestamp close_time_ = kMaxTimestamp;
  size_t unpurged_count_ = 0;
  Timestamp next_sweep_time_;
  /// Not saved.
  Timestamp last_fence_time_;
};

/// The error of work that a closed tablet rejects. It makes clients reload their routes.
Error make_closed_error();
/// Returns the rejection of a gateway that lacks DDL whose rows the tablet has, or nothing.
std::optional<Error> find_stale_catalog_error(std::optional<Timestamp> applied_catalog_time,
                                              Timestamp catalog_commit_time);

}  // namespace nyala
