#include "client/transaction/transaction_coordinator.h"

#include <numeric>
#include <ranges>

#include "client/context.h"
#include "common/check.h"
#include "common/version_gate.h"
#include "io/backoff.h"
#include "protocol/table_lock_error.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;
using enum TransactionState;

/// The longest that one stalled tablet holds back the others. It doubles when it passes.
constexpr Backoff<Duration> kVoteTimeouts{1s, 8s};
/// What checking and executing one row may add to a timeout.
constexpr Duration kRowAllowance = 5us;
constexpr Duration kPingInterval = kCoordinatorTimeout / 4;
/// Two queries precede the first vote timeout.
constexpr Duration kProgressQueryInterval = kVoteTimeouts.first_delay / 3;
/// A tablet that is locked rejects the repeated step more often than this.
constexpr Duration kMaxLockErrorInterval = 2s;
/// The prepared tablets hold their other work during the later rounds, so many tablets get a round
/// each only after fewer rounds have failed.
constexpr size_t kMinOrderedRoundCount = 64;
constexpr size_t kRoundCountFactor = 8;
/// After an interruption or a failure, a call continues this long to reach a definite state.
constexpr Duration kGraceDuration = 1s;
/// The least time between two renewals of staged chunks, and the timeout of each.
constexpr Duration kStagingRenewalInterval = 5s;
/// The buffer has ClientOptions::max_transaction_buffer_bytes for each of so many tablets.
constexpr size_t kTabletsPerBuffer = 256;
constexpr size_t kMaxBufferFactor = 16;
constexpr size_t kMaxStagingRoundBytes = 32 << 20;
/// From this many rows on, slow expressions can make a dry run last seconds.
constexpr size_t kMinLongDryRunRowCount = 10'000;

Error make_unknown_error(const Error& cause) {
  return {ErrorCode::kOutcomeUnknown,
          fmt::format("the transaction has taken effect entirely or not at all: {}", cause)};
}

}  // namespace

TransactionCoordinator::TransactionCoordinator(Context& context)
    : context_(context),
      buffer_(context),
      deadline_timer_(context.scheduler),
      vote_timer_(context.scheduler),
      issue_timer_(context.scheduler),
      ping_timer_(context.scheduler),
      progress_timer_(context.scheduler) {}

TransactionCoordinator::~TransactionCoordinator() {
  // The tablets resolve an unfinished call, as they do after a crash.
  if (call_ != nullptr) {
    context_.operations.remove_operation(call_->operation_id);
  } else {
    clear_writes();
  }
}

Result<void> TransactionCoordinator::add_writes(const TableHandle& table, const WriteBatch& batch,
                                                OutcomeSet allowed_outcomes) {
  NYALA_CHECK(phase_ == Phase::kIdle);
  if (staging_error_) return std::unexpected(*staging_error_);
  return buffer_.add_writes(table, batch, allowed_outcomes);
}

bool TransactionCoordinator::needs_staging() const {
  // Each replica keeps the location of every chunk in memory, so chunks must not become tiny.
  const size_t factor =
      std::clamp<size_t>(buffer_.get_tablet_count() / kTabletsPerBuffer, 1, kMaxBufferFactor);
  return buffer_.get_buffered_bytes() / factor >= context_.options.max_transaction_buffer_bytes;
}

void TransactionCoordinator::clear_writes() {
  NYALA_CHECK(phase_ == Phase::kIdle);
  if (is_attempt_open_) {
    send_step_once(context_, buffer_.make_tablet_set().tablets,
                   make_header(TransactionStep::kAbort));
  }
  buffer_.clear_rows();
  staging_error_.reset();
  release_reservations();
  release_coordinator();
}

void TransactionCoordinator::reserve_tablets() {
  send_abort(true, false, [this](const Result<void>& result) {
    if (!result) return fail_call(std::unexpected(result.error()));
    adopt_reservations();
    finish_call({});
  });
  // The tablets that have answered must keep their reservations while others are contended.
  ping_timer_.start_timer(kPingInterval, [this] { send_pings(); });
}

void TransactionCoordinator::adopt_reservations() {
  release_reservations();
  reserving_tablets_ = buffer_.make_tablet_set();
  reserving_sequence_ = id_.sequence - 1;
  renew_reservations();
}

void TransactionCoordinator::renew_reservations() {
  const Duration duration = call_->options.reservation_duration;
  if (duration <= kCoordinatorTimeout) return;
  std::vector<TabletId> tablet_ids(
      std::from_range, reserving_tablets_.tablets | std::views::transform(&RemoteTablet::id));
  std::ranges::sort(tablet_ids);
  reservation_renewal_ =
      context_.start_lease({.tables = buffer_.list_tables(),
                            .tablets = std::move(tablet_ids),
                            .lease_id = context_.environment.get_random().draw_uint64(),
                            .delay = kPingInterval,
                            .reservation = KeyReservation{{id_.coordinator_id, reserving_sequence_},
                                                          duration,
                                                          call_->options.is_reservation_needed}});
}

void TransactionCoordinator::release_reservations() {
  reservation_renewal_.reset();
  if (reserving_tablets_.tablets.empty()) return;
  TransactionHeader header = make_header(TransactionStep::kRelease);
  header.id.sequence = reserving_sequence_;
  send_step_once(context_, std::exchange(reserving_tablets_, {}).tablets, header);
}

void TransactionCoordinator::release_coordinator() {
  if (id_.coordinator_id && !is_attempt_open_) context_.idle_coordinators.push_back(id_);
  id_ = {};
  age_ = {};
  is_attempt_open_ = false;
}

OperationId TransactionCoordinator::stage_writes(Callback<void> on_result) {
  return start_call(
      [on_result = std::move(on_result)](const Result<CommitResult>& result) mutable {
        on_result(result.transform([](const CommitResult&) {}));
      },
      {}, false);
}

OperationId TransactionCoordinator::commit_writes(CommitOptions options,
                                                  Callback<CommitResult> on_result) {
  return start_call(std::move(on_result), std::move(options), true);
}

OperationId TransactionCoordinator::start_call(Callback<CommitResult> on_result,
                                               CommitOptions options, bool is_commit) {
  NYALA_CHECK(phase_ == Phase::kIdle);
  phase_ = Phase::kUndecided;
  call_ = std::make_unique<Call>();
  call_->on_result = std::move(on_result);
  call_->options = std::move(options);
  call_->is_commit = is_commit;
  call_->vote_timeout = kVoteTimeouts.first_delay;
  call_->lock_check_time = context_.scheduler.get_time();
  call_->operation_id = context_.operations.add_operation(call_->lifetime.guard_callback(
      [this] { handle_interruption({ErrorCode::kCancelled, "the commit was cancelled"}); }));
  if (!id_.coordinator_id && !context_.idle_coordinators.empty()) {
    id_ = context_.idle_coordinators.back();
    context_.idle_coordinators.pop_back();
  }
  while (!id_.coordinator_id) id_ = {{context_.environment.get_random().draw_uint64()}, 1};
  buffer_.divide_tablets();
  if (!buffer_.has_staged_chunks()) first_sequence_ = id_.sequence;
  if (call_->options.decide_in_catalog || call_->options.only_reserves_tablets) {
    for (BufferedTablet& tablet : buffer_.get_tablets()) tablet.is_locked = true;
  }

  std::optional<Error> error = staging_error_;
  if (call_->options.reports_row_outcomes && buffer_.get_row_count() > kMaxReportedRowCount) {
    error = Error{ErrorCode::kLimitExceeded,
                  fmt::format("too many rows for reports_row_outcomes: row_count={} limit={}",
                              buffer_.get_row_count(), kMaxReportedRowCount)};
  }
  if (!error && !call_->options.returned_columns.empty()) {
    if (Result<void> set = buffer_.set_returned_columns(call_->options.returned_columns); !set)
      error = std::move(set).error();
  }
  const Duration timeout = call_->options.timeout.value_or(context_.options.default_timeout);
  start_deadline_timer(timeout + kRowAllowance * buffer_.get_row_count());
  if (is_commit) schedule_progress_query();
  context_.scheduler.get_loop().defer_task(call_->lifetime.guard_callback([this, error] {
    if (phase_ != Phase::kUndecided) return;
    if (error) return fail_call(std::unexpected(*error));
    renew_staged_chunks([this] { expand_tables(); });
  }));
  return call_->operation_id;
}

void TransactionCoordinator::start_deadline_timer(Duration timeout) {
  deadline_timer_.start_timer(timeout, [this] {
    if (!account_lock_wait() || !deadline_timer_.is_pending()) handle_timeout();
  });
}

void TransactionCoordinator::handle_timeout() {
  const std::optional<Error> cause = fan_out_ ? fan_out_->get_last_error() : std::nullopt;
  handle_interruption({ErrorCode::kTimedOut,
                       "the commit timed out: " + (cause ? format_as(*cause) : "no response")});
}

bool TransactionCoordinator::account_lock_wait() {
  const MonotonicTime now = context_.scheduler.get_time();
  const Duration elapsed = now - std::exchange(call_->lock_check_time, now);
  if (!call_->options.lock_timeout || call_->interruption || phase_ == Phase::kAborting ||
      !fan_out_ || !fan_out_->get_last_error() ||
      now - fan_out_->get_last_error_time() > kMaxLockErrorInterval) {
    return true;
  }
  const Error& cause = *fan_out_->get_last_error();
  if (call_->options.only_reserves_tablets ? cause.code != ErrorCode::kResourceExhausted
                                           : !is_table_lock_error(cause)) {
    return true;
  }
  if (call_->options.on_lock_wait) call_->options.on_lock_wait();
  call_->lock_wait += elapsed;
  if (call_->lock_wait >= *call_->options.lock_timeout) return false;
  extend_deadline(elapsed);
  return true;
}

void TransactionCoordinator::schedule_progress_query() {
  progress_timer_.start_timer(kProgressQueryInterval, [this,
                                                       start_time = context_.scheduler.get_time()] {
    if (!account_lock_wait()) return handle_timeout();
    call_->uncredited_duration = context_.scheduler.get_time() - start_time;
    send_step_once(
        context_, buffer_.make_tablet_set().tablets, make_header(TransactionStep::kQueryProgress),
        call_->lifetime.guard_callback([this](const Result<SharedBytes>& bytes) {
          const auto response = context_.servers.decode_response<TransactionResponse>(bytes);
          if (response && response->is_working) extend_timeouts();
        }));
    schedule_progress_query();
  });
}

void TransactionCoordinator::extend_timeouts() {
  if (call_->interruption || phase_ == Phase::kAborting) return;
  if (vote_timer_.is_pending()) {
    start_vote_timer();
  } else if (phase_ == Phase::kUndecided) {
    // The tablets that have finished their early dry runs must keep their reservations.
    send_step_once(context_, buffer_.make_tablet_set().tablets,
                   make_header(TransactionStep::kPing));
  }
  extend_deadline(std::exchange(call_->uncredited_duration, {}));
}

void TransactionCoordinator::extend_deadline(Duration duration) {
  const Duration extension = std::min(duration, call_->options.max_timeout_extension);
  if (extension <= 0s) return;
  call_->options.max_timeout_extension -= extension;
  const Duration remaining_time =
      deadline_timer_.is_pending() ? deadline_timer_.get_deadline() - context_.scheduler.get_time()
                                   : 0s;
  start_deadline_timer(remaining_time + extension);
}

void TransactionCoordinator::handle_interruption(Error cause) {
  if (phase_ == Phase::kAborting) return finish_failed_call();
  if (phase_ == Phase::kUndecided ||
      (phase_ == Phase::kExecuting && !fan_out_->may_have_effect())) {
    return fail_call(std::unexpected(std::move(cause)));
  }
  if (call_->interruption) return;
  call_->interruption = std::move(cause);
  if (phase_ == Phase::kExecuting) fan_out_->stop_retries();
  deadline_timer_.start_timer(kGraceDuration, [this] {
    // The masters' decision is final, so only the outcomes of the slow tablets are missing.
    if (call_->is_decided) {
      return finish_call(make_commit_result());
    }
    finish_call(std::unexpected(make_unknown_error(*call_->interruption)));
  });
}

void TransactionCoordinator::finish_call(Result<CommitResult> result) {
  const std::unique_ptr<Call> call = std::move(call_);
  context_.operations.remove_operation(call->operation_id);
  phase_ = Phase::kIdle;
  fan_out_.reset();
  deadline_timer_.cancel_timer();
  stop_voting();
  ping_timer_.cancel_timer();
  progress_timer_.cancel_timer();
  if (call->is_commit || !result) {
    staging_error_.reset();
    if (!call->is_commit) staging_error_ = result.error();
    buffer_.clear_rows();
    const bool has_new_reservation = reserving_sequence_ + 1 == id_.sequence && !is_attempt_open_;
    if (!has_new_reservation || reserving_tablets_.tablets.empty()) {
      release_reservations();
      release_coordinator();
    }
  }
  context_.timestamps.get_recent_snapshots().record_write();
  call->on_result(std::move(result));
}

TransactionHeader TransactionCoordinator::make_header(TransactionStep step) const {
  const bool has_ddl = call_ != nullptr && call_->options.decide_in_catalog;
  return {
      .step = step,
      .id = id_,
      .attempt_time = attempt_time_,
      .timestamp = age_,
      .first_sequence = first_sequence_,
      .reports_row_outcomes = call_ != nullptr && call_->options.reports_row_outcomes,
      .is_decided_in_catalog = has_ddl,
      .locks_all_keys = has_ddl || (call_ != nullptr && call_->options.only_reserves_tablets),
      .applied_catalog_time = call_ != nullptr ? call_->options.applied_catalog_time : std::nullopt,
      .min_write_versions =
          has_ddl ? call_->options.min_write_versions : std::map<TableId, uint32_t>()};
}

void TransactionCoordinator::send_step(TabletSet tablets, StepOptions options,
                                       Callback<void> on_done) {
  // By default, deadline_timer_ ends the retries.
  if (options.retry_timeout == 0s) options.retry_timeout = ServerPool::kMaxCallDuration;
  fetch_.reset();
  is_attempt_open_ |= options.header.step != TransactionStep::kPing;
  fan_out_ = std::make_unique<StepFanOut>(context_, std::move(tablets), std::move(options));
  fan_out_->start_calls(std::move(on_done));
}

void TransactionCoordinator::renew_staged_chunks(Task on_done) {
  const MonotonicTime now = context_.scheduler.get_loop().get_monotonic_time();
  if (!buffer_.has_staged_chunks()) renewal_time_ = now;
  if (now - renewal_time_ < kStagingRenewalInterval) return on_done();
  renewal_time_ = now;
  // A tablet that is unavailable starts its timeout again under its next leader.
  send_step(
      buffer_.make_tablet_set(),
      {.header = make_header(TransactionStep::kPing), .retry_timeout = kStagingRenewalInterval},
      [on_done = std::move(on_done)](const Result<void>&) mutable { on_done(); });
}

void TransactionCoordinator::expand_tables() {
  const auto on_expanded = [this] {
    if (phase_ != Phase::kUndecided) return;
    buffer_.divide_tablets();
    read_clock([this] { stage_chunks(); });
  };
  // A tablet with staged chunks cannot be split.
  const bool stages_chunks = !call_->is_commit || buffer_.has_chunks_to_stage();
  if (!stages_chunks || !context_.router.expand_tables(
                            buffer_.list_tables(),
                            (deadline_timer_.get_deadline() - context_.scheduler.get_time()) / 4,
                            call_->lifetime.guard_callback(on_expanded))) {
    read_clock([this] { stage_chunks(); });
  }
}

void TransactionCoordinator::read_clock(Task on_done) {
  const std::optional<Timestamp> clock = context_.clock.find_recent_clock();
  if (clock || buffer_.get_tablets().empty()) {
    attempt_time_ = clock.value_or(context_.clock.get_greatest_clock());
    return on_done();
  }
  send_step(buffer_.make_tablet_set({{0}}), {.header = make_header(TransactionStep::kPing)},
            [this, on_done = std::move(on_done)](const Result<void>& result) mutable {
              if (!result) return fail_call(std::unexpected(result.error()));
              attempt_time_ = context_.clock.get_greatest_clock();
              on_done();
            });
}

void TransactionCoordinator::stage_chunks() {
  const bool stages_all_chunks = !call_->is_commit || call_->has_begun_staging;
  if (stages_all_chunks ? buffer_.get_buffered_bytes() == 0 : !buffer_.has_chunks_to_stage()) {
    if (!call_->is_commit) return finish_call({});
    // A later transaction with a stale clock reading must not precede a slow one's reservation.
    if (!age_) age_ = add_duration(attempt_time_, -call_->options.reservation_duration);
    if (call_->options.only_reserves_tablets) return reserve_tablets();
    // Under a stream of writes, a vote on all keys would always meet held work.
    const bool needs_reservation =
        needs_votes() &&
        std::ranges::any_of(buffer_.get_tablets(), &BufferedTablet::locks_all_keys);
    return needs_reservation ? retry_attempt(true) : start_attempt();
  }
  call_->has_begun_staging = true;
  std::vector<uint32_t> positions;
  size_t size_bytes = 0;
  for (uint32_t position = 0; const BufferedTablet& tablet : buffer_.get_tablets()) {
    if (!tablet.chunks.empty() && size_bytes < kMaxStagingRoundBytes) {
      positions.push_back(position);
      size_bytes += tablet.chunks.front().size();
    }
    ++position;
  }
  rejection_.reset();
  call_->replies.assign(buffer_.get_tablets().size(), {});
  send_step(buffer_.make_tablet_set(positions),
            {.header = make_header(TransactionStep::kStage),
             .fill_step =
                 [this, positions](uint32_t index, TabletStep& step) {
                   fill_operations(positions[index], step);
                   // Servers accept it only in the prepare, which has the last chunk.
                   step.is_removed_by_commit = false;
                 },
             .accept_reply =
                 [this, positions](uint32_t index, TransactionReply& reply) {
                   return accept_reply(positions[index], reply, kOpen);
                 }},
            [this, positions](const Result<void>& result) {
              if (result) {
                for (const uint32_t position : positions) {
                  buffer_.mark_chunk_staged(buffer_.get_tablets()[position]);
                }
              } else if (!rejection_ || rejection_->second.state != kUnknown ||
                         rejection_->second.error) {
                return handle_step_error(result.error());
              }
              // After kUnknown, attempt_time_ was too old, and the same chunks are sent again.
              read_clock([this] { stage_chunks(); });
            });
}

void TransactionCoordinator::fill_operations(uint32_t position, TabletStep& step) {
  const BufferedTablet& tablet = buffer_.get_tablets()[position];
  step.schema_version = tablet.schema_version;
  step.staged_chunk_count = tablet.staged_chunk_count;
  step.operations = tablet.get_last_chunk();
  step.is_removed_by_commit = tablet.is_removed;
}

Result<bool> TransactionCoordinator::accept_reply(uint32_t position, TransactionReply& reply,
                                                  TransactionState expected_state) {
  RemoteTablet& tablet = *buffer_.get_tablets()[position].tablet;
  if (reply.state == kPrepared &&
      reply.last_write_time > buffer_.get_tablets()[position].unchanged_since) {
    // Without a rejection_, no further attempt follows.
    return make_error(ErrorCode::kConflict,
                      "could not serialize DDL: table \"{}\" was written after this transaction "
                      "had read it. Pause its writers, and retry the transaction",
                      tablet.table->routes->table->name);
  }
  const Table& table = *tablet.table->routes->table;
  const auto size_check = call_->options.row_size_check_times.find(table.id);
  if (reply.state == kPrepared && size_check != call_->options.row_size_check_times.end() &&
      reply.last_row_growth_time > size_check->second) {
    return make_error(ErrorCode::kConflict,
                      "could not serialize DDL: a row of table \"{}\" may have grown after the "
                      "check of its new defaults. Pause its writers, and retry the transaction",
                      table.name);
  }
  if (expected_state == kPrepared) observe_vote(reply);
  if (reply.state == expected_state) {
    call_->commit_time = std::max(call_->commit_time, reply.timestamp);
    call_->replies[position] = std::move(reply);
    return true;
  }
  Error error = reply.error.value_or(
      Error{ErrorCode::kTransactionFenced, "a tablet aborted the transaction after a timeout"});
  if (error.code == ErrorCode::kNotFound) {
    context_.router.refresh_table(*tablet.table, {});
    error = make_deletion_error(tablet);
  }
  if (error.code == ErrorCode::kStaleCatalog) {
    context_.servers.observe_catalog_commit_time(reply.timestamp);
  }
  rejection_.emplace(position, std::move(reply));
  return std::unexpected(std::move(error));
}

bool TransactionCoordinator::needs_votes() {
  const auto is_large = [&](const BufferedTablet& tablet) {
    return tablet.staged_chunk_count != 0 ||
           (tablet.has_checked_rows && buffer_.get_row_count() >= kMinLongDryRunRowCount);
  };
  return call_->options.decide_in_catalog || buffer_.get_tablets().size() > 1 ||
         std::ranges::any_of(buffer_.get_tablets(), is_large);
}

void TransactionCoordinator::start_attempt() {
  rejection_.reset();
  call_->commit_time = call_->min_commit_time = {};
  call_->prepare_start_time.reset();
  call_->awaits_votes = true;
  call_->awaits_min_commit_time = false;
  call_->replies.assign(buffer_.get_tablets().size(), {});
  const auto has_other_leader = [this](const BufferedTablet& buffered) {
    return buffered.tablet->leader != buffer_.get_tablets()[0].tablet->leader;
  };
  if (std::ranges::any_of(buffer_.get_tablets(), has_other_leader)) {
    fetch_ = context_.timestamps.fetch_for_writes(
        [this, start_time = context_.scheduler.get_time()](const IssuedTimestamp& issued) {
          call_->issued = issued;
          choose_min_commit_time();
          // The estimate omits the time of a fetch, so that the second one ends with the votes.
          if (call_->prepare_start_time)
            *call_->prepare_start_time += context_.scheduler.get_time() - start_time;
          collect_votes();
        });
    return;
  }
  if (needs_votes()) return collect_votes();
  if (buffer_.get_tablets().empty()) return finish_call({});
  execute_on_tablet();
}

void TransactionCoordinator::execute_on_tablet() {
  phase_ = Phase::kExecuting;
  send_step(buffer_.make_tablet_set(),
            {.header = make_header(TransactionStep::kExecute),
             .fill_step = std::bind_front(&TransactionCoordinator::fill_operations, this),
             .accept_reply =
                 [this](uint32_t position, TransactionReply& reply) {
                   return accept_reply(position, reply, kCommitted);
                 }},
            [this](const Result<void>& result) {
              if (result) {
                close_attempt();
                return finish_call(make_commit_result());
              }
              const bool is_aborted = rejection_ && rejection_->second.state == kAborted;
              if (!is_aborted && fan_out_->may_have_effect())
                return resolve_execution(result.error());
              // The tablet keeps nothing of an attempt that it has rejected.
              if (is_aborted) is_attempt_open_ = false;
              if (!rejection_ && call_->interruption)
                return fail_call(std::unexpected(*call_->interruption));
              handle_rejection(result.error());
            });
}

void TransactionCoordinator::abort_execution() {
  phase_ = Phase::kCommitting;
  const auto accept_abort = [this](uint32_t position, TransactionReply& reply) -> Result<bool> {
    call_->replies[position].state = reply.state;
    return true;
  };
  send_step(buffer_.make_tablet_set(),
            {.header = make_header(TransactionStep::kAbort), .accept_reply = accept_abort},
            [this](const Result<void>& result) {
              // The tablet's record of the abort also rejects a kExecute step that arrives later.
              if (!result || call_->replies[0].state != kAborted) return send_commit();
              is_attempt_open_ = false;
              fail_call(std::unexpected(*call_->interruption));
            });
}

void TransactionCoordinator::resolve_execution(const Error& cause) {
  if (call_->interruption && !rejection_ && cause.code == ErrorCode::kTransactionFenced)
    return abort_execution();
  const RemoteTablet& tablet = *buffer_.get_tablets()[0].tablet;
  const bool may_be_split = tablet.is_deleted ? tablet.is_split() : is_rejected_as_closed();
  if (!may_be_split) return finish_call(std::unexpected(make_unknown_error(cause)));
  // The step has no effect without a prepare, and a successor answers it for its parent.
  rejection_.reset();
  phase_ = Phase::kCommitting;
  send_commit();
}

bool TransactionCoordinator::is_rejected_as_closed() const {
  return rejection_ && rejection_->second.error &&
         rejection_->second.error->code == ErrorCode::kNotFound;
}

void TransactionCoordinator::choose_min_commit_time() {
  // A mark must wait for the decision of each earlier vote that has checked the marks.
  if (!call_->issued.timestamp || id_.sequence != first_sequence_ || buffer_.has_mark_request() ||
      buffer_.has_staged_chunks() || call_->options.decide_in_catalog) {
    return;
  }
  call_->prepare_start_time = context_.scheduler.get_time();
  const Duration delay = context_.environment.should_inject_fault("client.late_commit_time")
                             ? VoteLatency::kMaxEstimate
                             : context_.vote_latency.get_estimate();
  if (delay == 0s) return;
  // Less than `delay`, so that physical time catches up with a cluster time that is ahead of it.
  call_->min_commit_time = add_duration(call_->issued.timestamp, delay * 7 / 8);
  call_->commit_time = call_->min_commit_time;
  call_->awaits_min_commit_time = true;
  if (can_commit_in_one_round()) call_->implicit_commit = ImplicitCommit::kPossible;
  // A fetch without a minimum usually suffices by then, and all sessions of a gateway share it.
  issue_timer_.start_timer(delay, [this] { issue_min_commit_time({}); });
}

bool TransactionCoordinator::can_commit_in_one_round() {
  const OutcomeDetail detail = call_->options.outcome_detail;
  if (detail == OutcomeDetail::kExact ||
      (detail == OutcomeDetail::kIsApplied && buffer_.may_skip_rows()) ||
      buffer_.get_row_count() > kMaxReportedRowCount ||
      !context_.environment.get_version_gate().is_feature_enabled(kOneRoundCommitFeature)) {
    return false;
  }
  size_t checked_row_count = 0;
  for (const BufferedTablet& buffered : buffer_.get_tablets()) {
    // The loss of a vote aborts the commit on all tablets, so no single machine may cause that.
    if (buffered.tablet->replicas.size() < 3) return false;
    if (buffered.has_checked_rows) checked_row_count += buffered.row_indexes.size();
  }
  return checked_row_count < kMinLongDryRunRowCount;
}

void TransactionCoordinator::observe_vote(const TransactionReply& reply) {
  if (call_->implicit_commit != ImplicitCommit::kPossible) return;
  if (reply.state == kCommitted) {
    call_->implicit_commit = ImplicitCommit::kHappened;
  } else if (reply.state == kAborted || (reply.state == kPrepared && !reply.is_timely)) {
    call_->implicit_commit = ImplicitCommit::kImpossible;
  }
}

void TransactionCoordinator::finish_implicit_commit() {
  TransactionHeader header = make_header(TransactionStep::kCommit);
  header.timestamp = call_->min_commit_time;
  // The attempt stays open, so the next commit takes another coordinator ID.
  delivery_ = context_.deliveries.start_delivery(buffer_.make_tablet_set(), header);
  CommitResult result{.commit_timestamp = header.timestamp};
  if (call_->options.outcome_detail == OutcomeDetail::kIsApplied) {
    result.outcome_counts.add_rows(RowOutcome::kUpdated, buffer_.get_row_count());
    if (call_->options.reports_row_outcomes)
      result.outcomes.assign(buffer_.get_row_count(), RowOutcome::kUpdated);
  }
  ++context_.statistics.one_round_commit_count;
  finish_call(std::move(result));
}

void TransactionCoordinator::issue_min_commit_time(Timestamp min_timestamp) {
  fetch_ = context_.timestamps.fetch_for_writes(
      [this](const IssuedTimestamp& issued) {
        // vote_timer_ ends the repetitions.
        if (issued.timestamp < call_->min_commit_time)
          return issue_min_commit_time(call_->min_commit_time);
        call_->awaits_min_commit_time = false;
        decide_if_ready();
      },
      min_timestamp);
}

void TransactionCoordinator::collect_votes() {
  const bool has_home = !call_->options.decide_in_catalog;
  const size_t tablet_count = buffer_.get_tablets().size();
  std::vector<uint32_t>& positions = call_->unprepared_positions;
  positions.resize(tablet_count);
  std::iota(positions.begin(), positions.end(), 0);
  // Transactions that take the tablets' memory in one order cannot wait for each other in a cycle.
  if (call_->prepare_round_count > 1) {
    std::ranges::sort(positions, {}, [&](uint32_t position) {
      return buffer_.get_tablets()[position].tablet->id;
    });
  }
  ping_timer_.start_timer(kPingInterval, [this] { send_pings(); });
  send_prepares(has_home ? buffer_.encode_participants(tablet_count) : SharedBytes(),
                has_home ? buffer_.encode_participants(1) : SharedBytes());
}

void TransactionCoordinator::start_vote_timer() {
  vote_timer_.start_timer(call_->vote_timeout + kRowAllowance * buffer_.get_row_count(), [this] {
    call_->vote_timeout = kVoteTimeouts.get_next_delay(call_->vote_timeout);
    const std::optional<Error> cause = fan_out_->get_last_error();
    // The prepare of staged chunks takes no memory.
    if (cause && cause->code == ErrorCode::kResourceExhausted && !buffer_.has_staged_chunks()) {
      call_->prepare_round_count =
          std::min(std::max(kMinOrderedRoundCount, kRoundCountFactor * call_->prepare_round_count),
                   buffer_.get_tablets().size());
    }
    retry_attempt(false);
  });
}

void TransactionCoordinator::send_prepares(const SharedBytes& all, const SharedBytes& home) {
  std::vector<uint32_t>& unprepared = call_->unprepared_positions;
  const size_t round_count = call_->prepare_round_count;
  const size_t tablet_count =
      std::min(unprepared.size(), (buffer_.get_tablets().size() + round_count - 1) / round_count);
  std::vector<uint32_t> positions(std::from_range, std::span(unprepared).last(tablet_count));
  unprepared.resize(unprepared.size() - tablet_count);
  start_vote_timer();
  TransactionHeader header = make_header(TransactionStep::kPrepare);
  header.min_commit_time = call_->min_commit_time;
  header.is_one_round = call_->implicit_commit == ImplicitCommit::kPossible;
  send_step(buffer_.make_tablet_set(positions),
            {.header = std::move(header),
             .fill_step =
                 [this, positions, all, home](uint32_t index, TabletStep& step) {
                   fill_operations(positions[index], step);
                   step.participants = positions[index] == 0 ? all : home;
                 },
             .accept_reply =
                 [this, positions](uint32_t index, TransactionReply& reply) {
                   return accept_reply(positions[index], reply, kPrepared);
                 },
             .issued = call_->issued},
            [this, all, home](const Result<void>& result) {
              if (!result) return handle_rejection(result.error());
              if (!call_->unprepared_positions.empty()) return send_prepares(all, home);
              call_->awaits_votes = false;
              if (const auto start_time = call_->prepare_start_time)
                context_.vote_latency.add_sample(
                    std::max(context_.scheduler.get_time() - *start_time, Duration()));
              decide_if_ready();
            });
}

void TransactionCoordinator::stop_voting() {
  vote_timer_.cancel_timer();
  issue_timer_.cancel_timer();
  fetch_.reset();
}

void TransactionCoordinator::decide_if_ready() {
  if (call_->awaits_votes || call_->awaits_min_commit_time) return;
  stop_voting();
  phase_ = Phase::kCommitting;
  if (call_->options.decide_in_catalog) return decide_in_catalog();
  // An unfinished delivery shows that the tablets execute more slowly than they vote. After a long
  // pause, one of them may have been declared lost since its vote.
  if (call_->implicit_commit == ImplicitCommit::kPossible && delivery_.expired() &&
      context_.scheduler.get_time() - *call_->prepare_start_time < kCoordinatorTimeout) {
    return finish_implicit_commit();
  }
  send_commit();
}

void TransactionCoordinator::send_pings() {
  send_step_once(context_, buffer_.make_tablet_set().tablets, make_header(TransactionStep::kPing));
  ping_timer_.start_timer(kPingInterval, [this] { send_pings(); });
}

void TransactionCoordinator::handle_rejection(const Error& error) {
  if (call_->implicit_commit == ImplicitCommit::kHappened) return finish_implicit_commit();
  phase_ = Phase::kUndecided;
  stop_voting();
  if (rejection_ && rejection_->second.rejection) {
    auto& [position, reply] = *rejection_;
    const TableId table_id = buffer_.get_tablets()[position].tablet->table->routes->table->id;
    return fail_call(
        CommitResult{.rejected_row = RejectedRow{
                         table_id, reply.rejection->batch_index, std::move(reply.rejection->key),
                         reply.rejection->outcome, std::move(reply.error)}});
  }
  const bool is_conflict = rejection_ && error.code == ErrorCode::kConflict;
  if (!is_conflict && error.code != ErrorCode::kTransactionFenced) return handle_step_error(error);
  if (call_->interruption) return fail_call(std::unexpected(*call_->interruption));
  if (is_conflict && rejection_->second.is_contended) buffer_.disable_commutation();
  retry_attempt(is_conflict);
}

void TransactionCoordinator::handle_step_error(const Error& error) {
  if (error.code != ErrorCode::kSchemaMismatch) return fail_call(std::unexpected(error));
  if (call_->interruption) return fail_call(std::unexpected(*call_->interruption));
  // A gateway has evaluated the SQL rules of the old version, and decides itself how to continue
  // after any change but a split.
  const bool is_gateway = static_cast<bool>(context_.options.get_gateway_generation);
  if (is_gateway && !is_rejected_as_closed() && !buffer_.has_divisible_tablet())
    return fail_call(std::unexpected(error));
  auto on_fetched = [this, error, is_gateway](const Result<void>& fetched) {
    if (phase_ != Phase::kUndecided) return;
    const Result<bool> has_changed =
        is_gateway ? buffer_.divide_tablets()
                   : fetched.and_then([&] { return buffer_.adopt_newest_routes(); });
    if (!has_changed.value_or(false))
      return fail_call(std::unexpected(has_changed.error_or(error)));
    read_clock([this] { stage_chunks(); });
  };
  send_abort(false, true, [this, is_gateway, on_fetched](const Result<void>& aborted) {
    if (!aborted) return fail_call(std::unexpected(aborted.error()));
    if (buffer_.divide_tablets()) return read_clock([this] { stage_chunks(); });
    context_.router.fetch_tables(
        buffer_.list_tables(),
        is_gateway ? kOptionalFetchTimeout : context_.options.default_timeout,
        call_->lifetime.guard_callback(on_fetched));
  });
}

void TransactionCoordinator::decide_in_catalog() {
  fan_out_.reset();
  auto on_decision = [this](const Result<Timestamp>& commit_time) {
    if (commit_time) {
      call_->is_decided = true;
      if (std::exchange(call_->commit_time, *commit_time) == *commit_time ||
          buffer_.get_tablets().empty()) {
        return send_commit();
      }
      // The masters have raised the timestamp above the votes, so it may not be issued yet.
      fetch_ = context_.timestamps.fetch_snapshot(*commit_time, ServerPool::kMaxCallDuration,
                                                  [this](const auto&) { send_commit(); });
      return;
    }
    if (commit_time.error().code == ErrorCode::kOutcomeUnknown) {
      return finish_call(std::unexpected(commit_time.error()));
    }
    handle_rejection(commit_time.error());
  };
  call_->options.decide_in_catalog(id_, std::max(call_->commit_time, Timestamp{1}),
                                   call_->lifetime.guard_callback(std::move(on_decision)));
}

void TransactionCoordinator::send_commit() {
  ping_timer_.cancel_timer();
  TransactionHeader header = make_header(TransactionStep::kCommit);
  header.timestamp = call_->commit_time;
  auto accept_commit = [this](uint32_t position, TransactionReply& reply) -> Result<bool> {
    if (reply.state == kAborted) observe_vote(reply);
    // A fenced tablet gets its decision from the home.
    if (reply.state == kPrepared) return false;
    if (reply.state == kUnknown && call_->options.decide_in_catalog) return true;
    return accept_reply(position, reply, kCommitted);
  };
  send_step(buffer_.make_tablet_set(), {.header = header, .accept_reply = std::move(accept_commit)},
            [this](const Result<void>& result) {
              if (call_->options.decide_in_catalog) {
                // A deleted tablet may not have logged the decision yet, so the ID is not reused.
                return finish_call(make_commit_result());
              }
              if (result) {
                close_attempt();
                return finish_call(make_commit_result());
              }
              if (rejection_ && rejection_->second.state == kAborted) {
                return handle_rejection(result.error());
              }
              finish_call(std::unexpected(make_unknown_error(result.error())));
            });
}

CommitResult TransactionCoordinator::make_commit_result() {
  CommitResult result{.commit_timestamp = call_->commit_time};
  if (call_->options.reports_row_outcomes) {
    result.outcomes.assign(buffer_.get_row_count(), RowOutcome::kUnknown);
  }
  for (size_t position = 0; position < call_->replies.size(); ++position) {
    const TransactionReply& reply = call_->replies[position];
    for (size_t outcome = 0; outcome < reply.outcome_counts.size(); ++outcome) {
      result.outcome_counts.add_rows(static_cast<RowOutcome>(outcome),
                                     reply.outcome_counts[outcome]);
    }
    for (ByteReader reader(reply.returned_values); !reader.is_at_end();)
      result.returned_values.push_back(read_value(reader));
    if (!call_->options.reports_row_outcomes) continue;
    for (const auto [row, outcome] :
         std::views::zip(buffer_.get_tablets()[position].row_indexes, reply.outcomes)) {
      result.outcomes[row] = outcome;
    }
  }
  return result;
}

void TransactionCoordinator::close_attempt() {
  is_attempt_open_ = false;
  ++id_.sequence;
}

void TransactionCoordinator::send_abort(bool reserves_keys, bool keeps_staged_chunks,
                                        Callback<void> on_done) {
  stop_voting();
  ping_timer_.cancel_timer();
  StepOptions options{.header = make_header(TransactionStep::kAbort)};
  options.header.keeps_staged_chunks = keeps_staged_chunks;
  if (call_->implicit_commit == ImplicitCommit::kPossible && fan_out_ &&
      fan_out_->has_unprepared_tablet()) {
    call_->implicit_commit = ImplicitCommit::kImpossible;
  }
  if (call_->implicit_commit != ImplicitCommit::kImpossible) {
    options.header.is_one_round = true;
    options.accept_reply = [this](uint32_t, TransactionReply& reply) -> Result<bool> {
      observe_vote(reply);
      if (call_->implicit_commit == ImplicitCommit::kHappened)
        return make_error(ErrorCode::kCancelled, "a recovery has committed the attempt");
      // A tablet with a pinned vote gets its decision from the home.
      return reply.state != kPrepared;
    };
  }
  if (reserves_keys) {
    options.fill_step = [this, keeps_staged_chunks,
                         reserves_all_keys = call_->options.reserves_all_keys](uint32_t position,
                                                                               TabletStep& step) {
      step.operations = SharedBytes(buffer_.get_tablets()[position].encode_read_write_set(
          reserves_all_keys, keeps_staged_chunks,
          keeps_staged_chunks && buffer_.has_commuting_rows()));
    };
  }
  send_step(buffer_.make_tablet_set(), std::move(options),
            [this, on_done = std::move(on_done)](Result<void> result) mutable {
              if (call_->implicit_commit == ImplicitCommit::kHappened)
                return finish_implicit_commit();
              // Every tablet has been deleted, or has forgotten the attempt.
              if (result && call_->implicit_commit == ImplicitCommit::kPossible) {
                return finish_call(std::unexpected(make_unknown_error(
                    {ErrorCode::kNotFound, "no tablet has a record of the attempt"})));
              }
              if (result) close_attempt();
              on_done(std::move(result));
            });
}

void TransactionCoordinator::retry_attempt(bool reserves_keys) {
  ++context_.statistics.commit_retry_count;
  // The next attempt waits for every tablet, so one that is down holds back the others only once.
  send_abort(reserves_keys, true, [this](const Result<void>& result) {
    if (!result) return fail_call(std::unexpected(result.error()));
    if (buffer_.divide_tablets()) return read_clock([this] { stage_chunks(); });
    read_clock([this] { start_attempt(); });
  });
}

void TransactionCoordinator::fail_call(Result<CommitResult> failure) {
  const bool reserves_keys = failure && call_->options.reserves_rejected_keys;
  const bool has_tablet_state = is_attempt_open_ || buffer_.has_staged_chunks();
  if (!has_tablet_state && !reserves_keys) {
    close_attempt();
    return finish_call(std::move(failure));
  }
  phase_ = Phase::kAborting;
  call_->failure = std::move(failure);
  if (!reserves_keys) {
    deadline_timer_.start_timer(kGraceDuration, [this] { finish_failed_call(); });
  }
  send_abort(reserves_keys, false, [this, reserves_keys](const Result<void>& result) {
    if (result && reserves_keys) adopt_reservations();
    finish_failed_call();
  });
}

void TransactionCoordinator::finish_failed_call() {
  if (call_->implicit_commit == ImplicitCommit::kImpossible)
    return finish_call(std::move(call_->failure));
  // A rejected row is a vote of no.
  finish_call(std::unexpected(make_unknown_error(call_->failure.error())));
}

}  // namespace nyala::client_internal

namespace nyala {

std::unique_ptr<Transaction> Client::create_transaction() {
  return std::make_unique<client_internal::TransactionCoordinator>(*context_);
}

}  // namespace nyala
