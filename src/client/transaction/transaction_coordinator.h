// The client's side of an atomic commit. docs/internals/transactions.md describes the protocol.
#pragma once

#include <memory>
#include <optional>

#include "client/snapshot/lease.h"
#include "client/snapshot/timestamp_client.h"
#include "client/transaction/commit_delivery.h"
#include "client/transaction/step_fan_out.h"
#include "client/transaction/transaction_buffer.h"

namespace nyala::client_internal {

/// Holds nothing that the tablets need: without it they resolve the transaction themselves.
class TransactionCoordinator final : public Transaction {
 public:
  explicit TransactionCoordinator(Context& context);
  ~TransactionCoordinator() override;

  Result<void> add_writes(const TableHandle& table, const WriteBatch& batch,
                          OutcomeSet allowed_outcomes) override;
  void remove_tablets(const TableHandle& table) override { buffer_.remove_tablets(table); }
  void lock_tablets(const TableHandle& table, Timestamp unchanged_since) override {
    buffer_.lock_tablets(table, unchanged_since);
  }
  bool needs_staging() const override;
  OperationId stage_writes(Callback<void> on_result) override;
  OperationId commit_writes(CommitOptions options, Callback<CommitResult> on_result) override;
  void clear_writes() override;

 private:
  enum class Phase : uint8_t {
    kIdle,
    /// Stages, votes, or waits for another attempt. An abort is possible.
    kUndecided,
    /// The only tablet may have the transaction in its log.
    kExecuting,
    /// The masters or a tablet may have the decision to commit.
    kCommitting,
    /// The result is known, and the tablets are being told of the abort.
    kAborting,
  };

  /// Whether the tablets can commit the current attempt without the coordinator's decision.
  enum class ImplicitCommit : uint8_t { kImpossible, kPossible, kHappened };

  /// The state of one call of stage_writes or commit_writes.
  struct Call {
    OperationId operation_id;
    Callback<CommitResult> on_result;
    bool is_commit = false;
    CommitOptions options;
    /// Set once the caller's timeout has passed or it has cancelled.
    std::optional<Error> interruption;
    /// The result if the call ends during kAborting.
    Result<CommitResult> failure;
    Duration vote_timeout{};
    /// Grows with each attempt that times out while a tablet has no memory for its rows.
    size_t prepare_round_count = 1;
    /// The positions of the tablets that later rounds prepare, from last to first.
    std::vector<uint32_t> unprepared_positions;
    /// The time since the previous progress query, until a response has extended the timeouts.
    Duration uncredited_duration{};
    /// The time that counts toward CommitOptions::lock_timeout, and when it was last updated.
    Duration lock_wait{};
    MonotonicTime lock_check_time;
    /// A tablet may then have a chunk whose round has failed, so the call must stage all chunks.
    bool has_begun_staging = false;
    /// The masters have committed the transaction.
    bool is_decided = false;
    /// Of the current attempt.
    IssuedTimestamp issued;
    Timestamp commit_time;
    /// See TransactionHeader::min_commit_time.
    Timestamp min_commit_time;
    /// Set if the attempt counts toward Context::vote_latency.
    std::optional<MonotonicTime> prepare_start_time;
    ImplicitCommit implicit_commit = ImplicitCommit::kImpossible;
    /// The decision follows once both are false.
    bool awaits_votes = false;
    bool awaits_min_commit_time = false;
    std::vector<TransactionReply> replies;
    /// Ends the callbacks of this call.
    Lifetime lifetime;
  };

  OperationId start_call(Callback<CommitResult> on_result, CommitOptions options, bool is_commit);
  void start_deadline_timer(Duration timeout);
  /// Periodically asks the servers whether they work on the attempt, which extends its timeouts.
  void schedule_progress_query();
  void extend_timeouts();
  void extend_deadline(Duration duration);
  /// Moves the time since the last call from the timeout to CommitOptions::lock_timeout if the
  /// tablets reject the step for a lock. Returns false once that has passed.
  bool account_lock_wait();
  void handle_timeout();
  void handle_interruption(Error cause);
  void finish_call(Result<CommitResult> result);

  TransactionHeader make_header(TransactionStep step) const;
  void send_step(TabletSet tablets, StepOptions options, Callback<void> on_done);
  /// Sets attempt_time_, from a server's clock, and then runs `on_done`.
  void read_clock(Task on_done);
  /// Has small tables split if the call will stage chunks, and continues with stage_chunks.
  void expand_tables();
  void stage_chunks();
  /// False if one kExecute step commits. Nothing can abort that, so it must be short.
  bool needs_votes();
  void start_attempt();
  void fill_operations(uint32_t position, TabletStep& step);
  /// Keeps `reply`, and returns an error if its state is not `expected_state`.
  Result<bool> accept_reply(uint32_t position, TransactionReply& reply,
                            TransactionState expected_state);
  void execute_on_tablet();
  /// Continues after a kExecute step that may have had an effect has failed with `cause`.
  void resolve_execution(const Error& cause);
  /// Aborts an interrupted kExecute step that may have an effect, unless the tablet has accepted
  /// it.
  void abort_execution();
  bool is_rejected_as_closed() const;
  /// Promises a commit timestamp near the expected time of the decision. Requires Call::issued.
  void choose_min_commit_time();
  /// Fetches until Call::min_commit_time is issued. `min_timestamp` is that of the first fetch.
  void issue_min_commit_time(Timestamp min_timestamp);
  /// True if the result can be known from the votes, and every replica gets the same vote soon.
  bool can_commit_in_one_round();
  void collect_votes();
  /// Updates Call::implicit_commit, from a reply to a prepare or to an abort.
  void observe_vote(const TransactionReply& reply);
  /// Ends the call with the commit of the timely votes, without the outcomes of the tablets.
  void finish_implicit_commit();
  /// Prepares the tablets of the next round. The arguments are the encoded participants for the
  /// home, and for the other tablets.
  void send_prepares(const SharedBytes& all, const SharedBytes& home);
  void start_vote_timer();
  /// Ends the timers and the fetch that precede a decision.
  void stop_voting();
  void decide_if_ready();
  void send_pings();
  /// Tells the leaders of the tablets with staged chunks to keep them, and then runs `on_done`.
  void renew_staged_chunks(Task on_done);
  /// Handles the error of a step with rows. If a table has changed, continues with its new version.
  void handle_step_error(const Error& error);
  /// Handles the rejection or the error of a step that has had no effect.
  void handle_rejection(const Error& error);
  void decide_in_catalog();
  void send_commit();
  CommitResult make_commit_result();
  /// Requires that every tablet has logged the decision of the attempt.
  void close_attempt();
  /// Aborts the attempt on every tablet and starts another.
  void retry_attempt(bool reserves_keys);
  void send_abort(bool reserves_keys, bool keeps_staged_chunks, Callback<void> on_done);
  void fail_call(Result<CommitResult> failure);
  /// Ends the call with Call::failure, unless the attempt may still commit.
  void finish_failed_call();
  /// Implements CommitOptions::only_reserves_tablets.
  void reserve_tablets();
  /// Requires that every tablet has logged the reservation of the last attempt.
  void adopt_reservations();
  void renew_reservations();
  void release_reservations();
  void release_coordinator();

  Context& context_;
  TransactionBuffer buffer_;
  Phase phase_ = Phase::kIdle;
  std::unique_ptr<Call> call_;
  /// Set after a failure of stage_writes, until the transaction is cleared.
  std::optional<Error> staging_error_;

  /// The current attempt, or zero while no coordinator ID is held.
  TransactionId id_;
  uint64_t first_sequence_ = 0;
  /// Some tablet may have a step of the current attempt, and no decision.
  bool is_attempt_open_ = false;
  Timestamp attempt_time_;
  Timestamp age_;
  /// The tablets that reserve keys after a rejected commit, and that commit's last attempt.
  TabletSet reserving_tablets_;
  uint64_t reserving_sequence_ = 0;
  std::unique_ptr<SnapshotLease> reservation_renewal_;
  /// The first reply that rejected the current attempt.
  std::optional<std::pair<uint32_t, TransactionReply>> rejection_;

  /// When renew_staged_chunks last sent its pings, in the loop's time.
  MonotonicTime renewal_time_;

  /// Of the last commit that has returned before its execution.
  CommitDeliveries::Handle delivery_;

  std::unique_ptr<StepFanOut> fan_out_;
  TimestampClient::PendingFetch fetch_;
  Timer deadline_timer_;
  Timer vote_timer_;
  Timer issue_timer_;
  Timer ping_timer_;
  Timer progress_timer_;
};

}  // namespace nyala::client_internal
