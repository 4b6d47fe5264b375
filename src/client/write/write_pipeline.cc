#include "client/write/write_pipeline.h"

#include <algorithm>
#include <ranges>

#include "client/context.h"
#include "client/write/batch_preparation.h"
#include "client/write/operation_division.h"
#include "client/write/removed_write_lookup.h"
#include "client/write/write_features.h"
#include "common/check.h"
#include "common/version_gate.h"
#include "protocol/closed_tablet_error.h"
#include "protocol/deferred_issue.h"
#include "protocol/removed_producer_methods.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// A request takes no further write at this size. A server paces a load by its responses, each of
/// which would otherwise release a burst.
constexpr size_t kMaxRequestBytes = 128 << 10;
/// The longest that a newly stalled tablet delays the others in its request. Under overload it is a
/// multiple of the latency instead, since every timeout sends a write again.
constexpr Duration kHealthyCallTimeout = 250ms;
constexpr int kTimeoutLatencyFactor = 6;
constexpr Duration kIsolatedCallTimeout = 5s;
constexpr Duration kIsolationDuration = 2s;
constexpr int kFlushesPerLatency = 4;
constexpr Duration kMaxFlushInterval = 4ms;
/// A shorter delay would cost more in timer system calls than it saves.
constexpr Duration kMinFlushDelay = 200us;
constexpr int kLatencySmoothingFactor = 16;
/// Enough to try every replica and follow a hint.
constexpr uint32_t kImmediateRetryCount = 2;
/// A flush to fewer servers delays a read by about as much as a deferred issue delays the flush.
constexpr size_t kMinDeferredIssueServerCount = 4;

class Session : public WriteSession {
 public:
  Session(WritePipeline& pipeline, std::shared_ptr<SessionState> state)
      : pipeline_(pipeline), state_(std::move(state)) {}

  Result<OperationId> submit_write(const TableHandle& table, std::span<const WriteBatch> batches,
                                   const WriteOptions& options, WriteCallback on_result) override {
    return pipeline_.submit_write(state_, table, batches, options, std::move(on_result));
  }
  void cancel_writes() override { pipeline_.cancel_session(*state_); }
  ClientId get_client_id() const override { return state_->client_id; }
  size_t get_unfinished_count() const override { return state_->unreported_count; }
  const std::shared_ptr<SessionState>& get_state() const { return state_; }

 private:
  WritePipeline& pipeline_;
  std::shared_ptr<SessionState> state_;
};

uint64_t get_sequence(const PendingWrite& write) {
  return write.submission->first_sequence + write.part_index;
}

WriteQueue& get_queue(const PendingWrite& write) {
  return write.submission->session->queues.find(write.tablet->tablet_chain_id)->second;
}

bool is_in_call(const PendingWrite& write, uint64_t call_id) {
  return write.call_id == call_id &&
         (write.state == WriteState::kInFlight || write.state == WriteState::kFetchingClock);
}

/// A truncation numbers the tablets by range, so a binding tablet's successor may not be one.
bool has_successor(const PendingWrite& write) {
  const auto& successors = write.tablet->successors;
  const SessionState& session = *write.submission->session;
  const TableRoutes& routes = *write.tablet->table->routes;
  if (!session.is_binding) return !successors.empty();
  return successors.size() == 1 && !routes.tablets.empty() &&
         successors.front().get() == &choose_binding_tablet(routes, session.client_id);
}

/// A binding has no timeout of its own.
MonotonicTime get_deadline(const Submission& submission) {
  return submission.timeout_timer.is_pending() ? submission.timeout_timer.get_deadline()
                                               : MonotonicTime::max();
}

size_t get_buffered_bytes(const Submission& submission) {
  return sizeof(Submission) + submission.operations.get_size() +
         submission.writes.size() * sizeof(PendingWrite);
}

std::span<const uint32_t> get_rows(const PendingWrite& write) {
  return std::span(write.submission->row_indexes).subspan(write.first_row, write.row_count);
}

void set_outcomes(PendingWrite& write, RowOutcome outcome) {
  for (const uint32_t row : get_rows(write)) write.submission->result.outcomes[row] = outcome;
}

void record_commit(PendingWrite& write, const TabletWriteResult& commit) {
  WriteResult& result = write.submission->result;
  for (size_t index = 0; const uint32_t row : get_rows(write)) {
    result.outcomes[row] = commit.outcomes[index++];
    result.commit_timestamps[row] = commit.commit_timestamp;
  }
  result.max_commit_timestamp = std::max(result.max_commit_timestamp, commit.commit_timestamp);
}

void record_earlier_delivery(PendingWrite& write, const TabletWriteResult& delivery) {
  WriteResult& result = write.submission->result;
  const RowOutcome common_outcome =
      delivery.outcomes.empty() ? RowOutcome::kSkipped : delivery.outcomes[0];
  for (size_t index = 0; const uint32_t row : get_rows(write)) {
    const RowOutcome outcome =
        delivery.outcomes.size() == write.row_count ? delivery.outcomes[index++] : common_outcome;
    result.outcomes[row] = outcome;
    result.was_already_delivered |= outcome == RowOutcome::kSkipped;
    if (outcome == RowOutcome::kNotApplied && !result.error) {
      result.error = {ErrorCode::kConflict,
                      "only some rows of this sequence number applied before the ranges changed"};
    }
  }
  result.max_commit_timestamp = std::max(result.max_commit_timestamp, delivery.commit_timestamp);
}

/// Returns the newest version, unless check_definition rejects it. The tablet then answers the
/// submission's own version with kSchemaMismatch, which ends the write.
uint32_t choose_schema_version(const PendingWrite& write) {
  const TableRoutes& submitted = *write.submission->routes;
  const TableRoutes& newest = *write.tablet->table->routes;
  const bool is_rejected = &newest != &submitted && !check_definition(*write.submission, newest);
  return (is_rejected ? submitted : newest).table->schema.version;
}

/// True if a range of the newest routes covers a row of `write`.
bool has_current_range(const PendingWrite& write) {
  OperationReader reader;
  for (reader.reset_input(write.submission->get_operations(write)); reader.advance_run();) {
    while (reader.advance_row()) {
      if (write.tablet->table->routes->find_tablet(reader.get_key())) return true;
    }
  }
  return false;
}

/// True if the range of `tablet` was dropped, and the writes of `session` may follow its keys.
bool may_move_to_new_ranges(const SessionState& session, const RemoteTablet& tablet) {
  return !session.is_restartable && tablet.is_deleted && tablet.successors.empty() &&
         !tablet.table->is_dropped;
}

bool has_common_keys(const Partition& left, const Partition& right) {
  return left.bucket == right.bucket &&
         (left.subbucket.contains_offset(right.subbucket.get_first_offset()) ||
          right.subbucket.contains_offset(left.subbucket.get_first_offset())) &&
         (left.range.contains_key(right.range.lower) || right.range.contains_key(left.range.lower));
}

/// Returns the indexes of the tablets in `routes` that have a key of `partition`.
std::vector<uint32_t> list_overlapping_tablets(const TableRoutes& routes,
                                               const Partition& partition) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = routes.bucket_offsets[partition.bucket];
       index < routes.bucket_offsets[partition.bucket + 1]; ++index) {
    if (has_common_keys(routes.table->tablets[index].partition, partition))
      indexes.push_back(index);
  }
  return indexes;
}

/// True if the tablets that now have the keys of the write's tablet can get rows of its submission
/// from no other queue. Those would have the same sequence number, and so count as a retry.
bool has_exclusive_new_tablets(const PendingWrite& write) {
  if (write.divided_operations != nullptr) return false;
  const TableRoutes& submitted = *write.submission->routes;
  const TableRoutes& newest = *write.tablet->table->routes;
  OperationReader reader;
  reader.reset_input(write.submission->get_operations(write));
  if (!reader.advance_run() || !reader.advance_row()) return false;
  const std::optional<uint32_t> submitted_index = submitted.find_tablet(reader.get_key());
  const auto is_exclusive = [&](uint32_t index) {
    const TabletRoute& route = newest.table->tablets[index];
    return route.origin_id != write.tablet->origin_id &&
           list_overlapping_tablets(submitted, route.partition).size() == 1;
  };
  return submitted_index &&
         std::ranges::all_of(
             list_overlapping_tablets(newest, submitted.table->tablets[*submitted_index].partition),
             is_exclusive);
}

/// The tablets that a truncation creates have taken part in no commit, and so reject nothing.
bool lacks_truncating_ddl(const Submission& submission, const TableRoutes& routes) {
  return submission.applied_catalog_time.value_or(kMaxTimestamp) <
         routes.table->catalog_commit_time;
}

/// True if any response of the write's tablet would move the write to that tablet's only successor.
bool can_move_to_successor(const PendingWrite& write) {
  return write.tablet->successors.size() == 1 && !write.is_ambiguous && has_successor(write) &&
         !lacks_truncating_ddl(*write.submission, *write.tablet->table->routes);
}

/// Call it once the write's tablet has closed without applying it. The later writes of its queue
/// to that tablet cannot have applied before it.
void mark_writes_unapplied(PendingWrite& first_write) {
  for (PendingWrite* write = &first_write; write != nullptr; write = write->next) {
    if (write->tablet == first_write.tablet) write->is_ambiguous = false;
  }
}

Error make_truncating_ddl_error() {
  return {ErrorCode::kStaleCatalog, "a transaction with DDL has replaced tablets of the table"};
}

TabletWrite make_tablet_write(const PendingWrite& write) {
  const Submission& submission = *write.submission;
  const SessionState& session = *submission.session;
  return {
      .tablet_id = write.tablet->id,
      .identity = {.client_id = session.client_id,
                   .sequence = get_sequence(write),
                   .lowest_unfinished_sequence = session.get_lowest_unfinished_sequence(),
                   .predecessor_sequence =
                       write.previous && !session.is_binding ? get_sequence(*write.previous) : 0,
                   .first_attempt = write.first_attempt,
                   .is_restartable = session.is_restartable,
                   .is_binding = session.is_binding,
                   .fingerprint = submission.fingerprint,
                   .legacy_fingerprint = submission.legacy_fingerprint,
                   .is_report_only = write.is_report_only,
                   .applied_catalog_time = submission.applied_catalog_time},
      .schema_version = choose_schema_version(write),
      // Without an owner: the request is encoded while the call holds the submission.
      .operations = SharedBytes(nullptr, submission.get_operations(write))};
}

}  // namespace

const SessionState* find_session_state(const WriteSession& session) {
  const auto* pipeline_session = dynamic_cast<const Session*>(&session);
  return pipeline_session ? pipeline_session->get_state().get() : nullptr;
}

void WriteList::add_write(PendingWrite& write) {
  writes.push_back(&write);
  if (owners.empty() || owners.back().get() != write.submission) {
    owners.push_back(write.submission->shared_from_this());
  }
}

WritePipeline::WritePipeline(Context& context)
    : context_(context),
      flush_timer_(context.scheduler),
      issuer_(context, std::bind_front(&WritePipeline::schedule_report, this)),
      retry_timer_(context.scheduler) {}

std::unique_ptr<WriteSession> WritePipeline::create_session(ClientId client_id) {
  auto state = std::make_shared<SessionState>();
  state->is_restartable = static_cast<bool>(client_id);
  state->client_id = client_id;
  if (client_id) {
    state->binding_session = std::make_shared<SessionState>(
        SessionState{.client_id = client_id, .is_restartable = true, .is_binding = true});
  }
  while (!state->client_id) state->client_id = {context_.environment.get_random().draw_uint64()};
  return std::make_unique<Session>(*this, std::move(state));
}

std::unique_ptr<WriteSession> WritePipeline::create_fencing_session(std::string_view name) {
  auto state = std::make_shared<SessionState>();
  state->client_id = {hash_bytes(name) | 1};
  // No session uses a sequence number per nanosecond, so this is above all earlier ones.
  state->next_sequence =
      context_.scheduler.get_loop().get_monotonic_time().time_since_epoch() / 1ns + 1;
  return std::make_unique<Session>(*this, std::move(state));
}

bool WritePipeline::has_capacity() const {
  return buffered_bytes_ < context_.options.max_buffered_write_bytes;
}

// A restartable session reserves kMaxPartCount numbers per submission, so that a number on the wire
// does not depend on the submissions before it.
Result<uint64_t> WritePipeline::choose_sequence(const SessionState& session,
                                                const WriteOptions& options) const {
  if (!session.is_restartable) {
    if (!options.sequence) return session.next_sequence;
    return make_error(ErrorCode::kInvalidArgument,
                      "a sequence number requires a session with a caller-supplied client ID");
  }
  const uint64_t next_sequence = (session.next_sequence + kMaxPartCount - 1) / kMaxPartCount;
  const uint64_t sequence = options.sequence.value_or(next_sequence);
  uint64_t min_sequence = std::min(next_sequence, session.lowest_failed_sequence / kMaxPartCount);
  if (!session.submissions.empty()) {
    min_sequence = std::max(min_sequence, session.submissions.rbegin()->first / kMaxPartCount + 1);
  }
  if (sequence >= min_sequence && sequence <= kMaxWriteSequence) return sequence * kMaxPartCount;
  return make_error(ErrorCode::kInvalidArgument,
                    "the sequence number is out of range: sequence={} min={} max={}", sequence,
                    min_sequence, kMaxWriteSequence);
}

Result<OperationId> WritePipeline::submit_write(const std::shared_ptr<SessionState>& session,
                                                const TableHandle& table,
                                                std::span<const WriteBatch> batches,
                                                const WriteOptions& options,
                                                WriteCallback on_result) {
  if (!has_capacity()) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the write buffer is full: max_buffered_write_bytes={}",
                      context_.options.max_buffered_write_bytes);
  }
  RETURN_IF_ERROR(context_.router.check_cluster(*table));
  auto submission = std::make_shared<Submission>(context_.scheduler);
  ASSIGN_OR_RETURN(submission->first_sequence, choose_sequence(*session, options));
  submission->routes = context_.router.resolve_table(table);
  submission->applied_catalog_time = options.applied_catalog_time;
  if (!context_.options.ignores_sql_rules) {
    submission->checked_specs.append_range(std::views::transform(batches, &WriteBatch::spec));
  }
  submission->definition = {context_, table, submission->routes->table, batches};
  RETURN_IF_ERROR(check_definition(*submission, *submission->routes));
  const Table& newest = *submission->routes->table;
  std::optional<HiddenKeyGenerator> producer_keys;
  if (session->is_restartable && has_hidden_key(newest.schema)) {
    producer_keys = HiddenKeyGenerator::create_for_producer(
        session->client_id, submission->first_sequence / kMaxPartCount);
  }
  ASSIGN_OR_RETURN(const std::vector<WriteBatch> prepared_batches,
                   prepare_batches(context_, newest, batches, producer_keys));
  if (!prepared_batches.empty()) batches = prepared_batches;
  RETURN_IF_ERROR(encoder_.encode_batches(batches, context_.options.max_tablet_write_bytes,
                                          *submission, session->is_restartable));
  return start_submission(session, submission, options.timeout, std::move(on_result));
}

OperationId WritePipeline::submit_encoded_write(WriteSession& session,
                                                const std::shared_ptr<Submission>& submission,
                                                WriteCallback on_result) {
  const std::shared_ptr<SessionState>& state = dynamic_cast<Session&>(session).get_state();
  NYALA_CHECK(!state->is_restartable);
  if (state->reserved_sequences.erase(submission->first_sequence) == 0)
    submission->first_sequence = state->next_sequence;
  return start_submission(state, submission, std::nullopt, std::move(on_result));
}

uint64_t WritePipeline::reserve_sequence(WriteSession& session) {
  SessionState& state = *dynamic_cast<Session&>(session).get_state();
  state.reserved_sequences.insert(state.reserved_sequences.end(), state.next_sequence);
  return state.next_sequence++;
}

void WritePipeline::release_sequence(WriteSession& session, uint64_t sequence) {
  dynamic_cast<Session&>(session).get_state()->reserved_sequences.erase(sequence);
}

OperationId WritePipeline::start_submission(const std::shared_ptr<SessionState>& session,
                                            const std::shared_ptr<Submission>& submission,
                                            std::optional<Duration> timeout,
                                            WriteCallback on_result) {
  if (submission->routes->table->is_small && !submission->writes.empty()) {
    context_.router.record_written_bytes(*submission->writes[0].tablet->table,
                                         submission->operations.get_size());
  }

  add_submission(session, submission, std::move(on_result));
  submission->timeout_timer.start_timer(
      timeout.value_or(context_.options.default_timeout), [this, &timed_out = *submission] {
        const auto& cause =
            (timed_out.binding ? *timed_out.binding : timed_out).last_transient_error;
        abandon_submission(timed_out, {ErrorCode::kTimedOut,
                                       "the write timed out: " +
                                           (cause ? format_as(*cause) : "no server responded")});
      });
  if (submission->writes.empty()) {
    finish_submission(*submission);
  } else if (lacks_truncating_ddl(*submission, *submission->routes)) {
    std::ranges::fill(submission->result.outcomes, RowOutcome::kNotApplied);
    submission->result.error = make_truncating_ddl_error();
    finish_submission(*submission);
  } else if (session->is_restartable) {
    start_binding(*submission);
  } else if (!session->blocked_submissions.empty() || has_undivided_queue(*session)) {
    hold_submission(*submission);
  } else {
    const MonotonicTime now = context_.scheduler.get_time();
    for (PendingWrite& write : submission->writes) enqueue_write(write, now);
  }
  return submission->id;
}

void WritePipeline::add_submission(const std::shared_ptr<SessionState>& session,
                                   const std::shared_ptr<Submission>& submission,
                                   WriteCallback on_result) {
  submission->id = context_.operations.allocate_id();
  submission->session = session;
  submission->on_result = std::move(on_result);
  submission->unfinished_write_count = submission->writes.size();
  submission->result.outcomes.resize(submission->row_indexes.size());
  submission->result.commit_timestamps.resize(submission->row_indexes.size());
  session->next_sequence =
      std::max(session->next_sequence, submission->first_sequence + submission->part_count);
  session->submissions[submission->first_sequence] = submission.get();
  ++session->unreported_count;
  ++session->request_count;
  submissions_[submission->id] = submission;
  buffered_bytes_ += get_buffered_bytes(*submission);
}

void WritePipeline::start_binding(Submission& submission) {
  const VersionGate& gate = context_.environment.get_version_gate();
  set_fingerprints(submission, gate.is_feature_enabled(kTaggedFingerprintsFeature));
  hold_submission(submission);
  send_binding(submission, submission.routes);
}

void WritePipeline::hold_submission(Submission& submission) {
  submission.is_held = true;
  submission.session->blocked_submissions[submission.first_sequence] = &submission;
}

bool WritePipeline::has_undivided_queue(SessionState& session) const {
  if (session.checked_division_count == context_.router.get_replacement_count()) return false;
  const auto is_undivided = [&](const auto& entry) {
    const RemoteTablet& tablet = entry.second.last->tablet->find_chain_end();
    return !tablet.successors.empty() || may_move_to_new_ranges(session, tablet);
  };
  if (std::ranges::any_of(session.queues, is_undivided)) return true;
  session.checked_division_count = context_.router.get_replacement_count();
  return false;
}

void WritePipeline::send_binding(Submission& submission, RoutesHandle routes) {
  const SessionState& session = *submission.session;
  const auto binding = submission.binding = std::make_shared<Submission>(context_.scheduler);
  binding->routes = std::move(routes);
  // A sequence number must not be bound to values that its next submission would convert otherwise.
  binding->definition = submission.definition;
  binding->first_sequence = submission.first_sequence;
  binding->fingerprint = submission.fingerprint;
  binding->legacy_fingerprint = submission.legacy_fingerprint;
  binding->writes.push_back(
      {.submission = binding.get(),
       .tablet = &choose_binding_tablet(*binding->routes, session.client_id)});
  add_submission(session.binding_session, binding,
                 std::bind_front(&WritePipeline::finish_binding, this, submission.id));
  enqueue_write(binding->writes.front(), context_.scheduler.get_time());
}

void WritePipeline::finish_binding(OperationId id, const WriteResult& result) {
  const auto found = submissions_.find(id);
  if (found == submissions_.end()) return;
  Submission& submission = *found->second;
  const std::shared_ptr<Submission> binding = std::exchange(submission.binding, nullptr);
  const RemoteTablet& tablet = *binding->writes[0].tablet;
  if (result.error) {
    if (!tablet.is_deleted || result.error->code != ErrorCode::kSchemaMismatch) {
      return abandon_blocked_submission(submission, *result.error);
    }
    // It was split, or its range was dropped or is no longer the oldest. Without any range, no row
    // can apply.
    const RoutesHandle& routes = context_.router.resolve_table(submission.routes->table);
    if (!routes->tablets.empty()) return send_binding(submission, routes);
  }
  // No other values can apply under this sequence number.
  submission.definition.accept_types();
  release_submissions(*submission.session);
}

void WritePipeline::release_submissions(SessionState& session) {
  const MonotonicTime now = context_.scheduler.get_time();
  auto& held = session.blocked_submissions;
  while (!held.empty() && !held.begin()->second->binding && !has_undivided_queue(session)) {
    Submission& submission = *held.extract(held.begin()).mapped();
    submission.is_held = false;
    for (PendingWrite& write : submission.writes) enqueue_write(write, now);
  }
}

void WritePipeline::abandon_blocked_submission(Submission& submission, const Error& cause) {
  if (const auto binding = std::exchange(submission.binding, nullptr)) {
    cancel_submission(binding->id);
  }
  // An earlier submission may have applied the rows, unless the sequence is bound to others.
  const bool is_unknown =
      submission.session->is_restartable && cause.code != ErrorCode::kInvalidArgument;
  std::ranges::fill(submission.result.outcomes,
                    is_unknown ? RowOutcome::kUnknown : RowOutcome::kNotApplied);
  submission.result.error = cause;
  submission.session->blocked_submissions.erase(submission.first_sequence);
  finish_submission(submission);
  release_submissions(*submission.session);
}

bool WritePipeline::can_skip_tablet(const PendingWrite& write) const {
  const RemoteTablet& tablet = *write.tablet;
  const SessionState& session = *write.submission->session;
  return !tablet.successors.empty() && !session.is_binding &&
         !session.queues.contains(tablet.tablet_chain_id) &&
         (tablet.is_split() ||
          (!write.is_ambiguous && !lacks_truncating_ddl(*write.submission, *tablet.table->routes)));
}

void WritePipeline::enqueue_write(PendingWrite& write, MonotonicTime now) {
  for (; can_skip_tablet(write); write.tablet = write.tablet->successors.front().get()) {
    if (write.tablet->successors.size() == 1) continue;
    divide_write(write);
    write.state = WriteState::kFinished;
    --write.submission->unfinished_write_count;
    return;
  }
  if (write.tablet->is_deleted) write.submission->session->checked_division_count.reset();
  WriteQueue& queue = write.submission->session->queues[write.tablet->tablet_chain_id];
  write.previous = std::exchange(queue.last, &write);
  (write.previous ? write.previous->next : queue.first) = &write;
  if (!queue.is_recovering) dispatch_write(write, queue, now);
}

void WritePipeline::dispatch_write(PendingWrite& write, WriteQueue& queue, MonotonicTime now) {
  write.state = WriteState::kQueued;
  ++queue.active_count;
  if (write.tablet->has_removed_producers && write.submission->session->is_restartable &&
      write.min_possible_tablet_id < write.tablet->origin_id) {
    const Table& table = *write.tablet->table->routes->table;
    RemovedWrites& removed = write.submission->session->removed_writes[table.id];
    if (removed.last_tablet_id < write.tablet->origin_id) {
      if (removed.waiting.writes.empty()) fetch_removed_writes(write);
      return removed.waiting.add_write(write);
    }
    if (get_sequence(write) <= removed.highest_sequence) return look_up_removed_write(write);
  }
  write.min_possible_tablet_id = write.tablet->origin_id;
  RemoteServer& server = *write.tablet->leader;
  if (server.index >= outboxes_.size()) outboxes_.resize(server.index + 1);
  Outbox& outbox = outboxes_[server.index];
  if (outbox.server == nullptr) {
    outbox.server = &server;
    if (!outbox.clock) outbox.clock = std::make_unique<ClusterClock>(context_.scheduler.get_loop());
    if (used_outboxes_.empty()) schedule_flush(now);
    used_outboxes_.push_back(server.index);
  }
  const bool is_isolated = now < write.tablet->isolation_end_time;
  (is_isolated ? outbox.isolated : outbox.healthy).add_write(write);
}

void WritePipeline::dispatch_again(PendingWrite& write) {
  WriteQueue& queue = get_queue(write);
  --queue.active_count;
  dispatch_write(write, queue, context_.scheduler.get_time());
}

void WritePipeline::look_up_removed_write(PendingWrite& write) {
  write.state = WriteState::kQueued;
  auto on_done = [this, &write,
                  was_deleted = write.tablet->is_deleted && !write.tablet->is_split()](
                     const Result<RemovedWriteLookup::Outcome>& outcome) {
    write.lookup.reset();
    if (!outcome) {
      write.submission->last_transient_error = outcome.error();
      return retry_write(write, kHealthyCallTimeout);
    }
    if (*outcome && (was_deleted || (*outcome)->status != WriteStatus::kPurged)) {
      return handle_result(write, *write.tablet->leader, **outcome);
    }
    write.is_report_only |= outcome->has_value();
    write.min_possible_tablet_id = write.tablet->origin_id;
    if (!was_deleted) return dispatch_again(write);
    write.is_ambiguous = false;
    if (!write.tablet->successors.empty()) return move_to_successors(write);
    const bool is_unknown = write.is_report_only || has_current_range(write);
    fail_write(write, is_unknown ? RowOutcome::kUnknown : RowOutcome::kNotApplied,
               make_deletion_error(*write.tablet));
  };
  write.lookup = std::make_shared<RemovedWriteLookup>(
      context_, write, make_tablet_write(write).identity, std::move(on_done));
}

void WritePipeline::move_to_successors(PendingWrite& write) {
  const RemoteTablet& tablet = *write.tablet;
  if (!tablet.is_split() && lacks_truncating_ddl(*write.submission, *tablet.table->routes)) {
    return abandon_write(write, make_truncating_ddl_error());
  }
  if (tablet.successors.size() == 1) {
    write.tablet = tablet.successors.front().get();
    get_queue(write).is_leader_known = true;
  }
  if (tablet.successors.size() == 1 || write.previous != nullptr) return retry_write(write, 0s);
  // The waiting writes need no answer from a split tablet, since its successors have its records.
  PendingWrite* last = &write;
  divide_write(write);
  while (tablet.is_split() && last->next != nullptr && last->next->state == WriteState::kWaiting &&
         last->next->tablet == &tablet) {
    last = last->next;
    divide_write(*last);
  }
  // The only active one is finished last, so that the queue sends none of the others again.
  while (last != &write) finish_write(*std::exchange(last, last->previous));
  finish_write(write);
}

bool WritePipeline::move_to_new_ranges(PendingWrite& write) {
  Submission& submission = *write.submission;
  const RoutesHandle routes = write.tablet->table->routes;
  // A write that may have preceded the drop must not appear again after it.
  if (write.is_ambiguous || !may_move_to_new_ranges(*submission.session, *write.tablet) ||
      lacks_truncating_ddl(submission, *routes) || !has_exclusive_new_tablets(write)) {
    return false;
  }
  auto parts = route_operations(*routes, submission.get_operations(write));
  if (!parts) return false;
  if (write.previous != nullptr) {
    retry_write(write, 0s);
    return true;
  }
  submission.later_routes.push_back(routes);
  for (auto& [index, part] : *parts) enqueue_part(write, *routes->tablets[index], std::move(part));
  finish_write(write);
  return true;
}

void WritePipeline::divide_write(const PendingWrite& write) {
  std::vector<DividedOperations> parts =
      divide_operations(*write.tablet, write.submission->get_operations(write));
  for (const auto& [successor, part] : std::views::zip(write.tablet->successors, parts)) {
    if (!part.row_numbers.empty()) enqueue_part(write, *successor, std::move(part));
  }
}

void WritePipeline::enqueue_part(const PendingWrite& write, RemoteTablet& tablet,
                                 DividedOperations part) {
  Submission& submission = *write.submission;
  auto& [divided, operations] = submission.divided_writes.emplace_back();
  operations = std::move(part.operations);
  divided = {.submission = &submission,
             .tablet = &tablet,
             .divided_operations = &operations,
             .operations_size = static_cast<uint32_t>(operations.size()),
             .first_row = static_cast<uint32_t>(submission.row_indexes.size()),
             .row_count = static_cast<uint32_t>(part.row_numbers.size()),
             .part_index = write.part_index,
             .is_ambiguous = write.is_ambiguous,
             .is_report_only = write.is_report_only,
             .min_possible_tablet_id = write.min_possible_tablet_id,
             .first_attempt = write.first_attempt};
  for (const uint32_t row_number : part.row_numbers) {
    submission.row_indexes.push_back(
        uint32_t{submission.row_indexes[write.first_row + row_number]});
  }
  ++submission.unfinished_write_count;
  enqueue_write(divided, context_.scheduler.get_time());
}

void WritePipeline::fetch_removed_writes(const PendingWrite& first_write) {
  const std::shared_ptr<SessionState>& session = first_write.submission->session;
  const Table& table = *first_write.tablet->table->routes->table;
  TabletId last_tablet_id = first_write.tablet->origin_id;
  // Bindings also move to a tablet that exists already.
  if (!session->is_binding) {
    for (const TabletRoute& route : table.tablets) {
      last_tablet_id = std::max(last_tablet_id, route.origin_id);
    }
  }
  pb::GetRemovedProducerRequest request;
  request.set_table_id(table.id.value);
  request.set_client_id(session->client_id.value);
  auto on_response = [this, session, table_id = table.id,
                      last_tablet_id](const Result<pb::GetRemovedProducerResponse>& response) {
    RemovedWrites& removed = session->removed_writes[table_id];
    if (response) {
      removed.highest_sequence = response->highest_sequence();
      removed.last_tablet_id = last_tablet_id;
    }
    const WriteList waiting = std::exchange(removed.waiting, {});
    for (PendingWrite* const write : waiting.writes) {
      if (write->state != WriteState::kQueued) continue;
      if (response) {
        dispatch_again(*write);
      } else {
        write->submission->last_transient_error = response.error();
        retry_write(*write, kHealthyCallTimeout);
      }
    }
  };
  context_.master.send_call(kGetRemovedProducerMethod, request, kIsolatedCallTimeout,
                            lifetime_.guard_callback(std::move(on_response)));
}

// While calls are in flight, flushes are spaced by a fraction of their latency. Submissions then
// share requests under load, and an idle client waits for nothing.
void WritePipeline::schedule_flush(MonotonicTime now) {
  const Duration interval = std::min(call_latency_ / kFlushesPerLatency, kMaxFlushInterval);
  const Duration delay = last_flush_time_ + interval - now;
  if (calls_.empty() || delay < kMinFlushDelay) {
    context_.scheduler.get_loop().defer_task(
        lifetime_.guard_callback([this] { flush_outboxes(); }));
  } else {
    flush_timer_.start_timer(delay, [this] { flush_outboxes(); });
  }
}

void WritePipeline::flush_outboxes() {
  if (fetch_) return;
  last_flush_time_ = context_.scheduler.get_time();
  std::vector<Batch> batches;
  for (const size_t index : std::exchange(used_outboxes_, {})) {
    Outbox& outbox = outboxes_[index];
    batches.push_back({std::exchange(outbox.server, nullptr), std::exchange(outbox.healthy, {}),
                       std::exchange(outbox.isolated, {})});
  }
  // One fetch here replaces one on each server. A blocking client may not run its loop again for
  // long, so it must send its writes now.
  if (batches.size() <= 1 || context_.is_blocking) return send_batches(batches, {}, false);
  // The further round trip would lower the rate of a writer that waits for each flush.
  const bool is_pipelined = batches.size() >= kMinDeferredIssueServerCount &&
                            (!calls_.empty() || issuer_.get_submission_count() != 0);
  const bool defers_issue =
      context_.environment.get_version_gate().is_feature_enabled(kDeferredIssueFeature) &&
      (is_pipelined || context_.environment.should_inject_fault("client.defer_issue"));
  if (defers_issue) context_.timestamps.hold_time();
  fetch_ = context_.timestamps.fetch_for_writes(
      [this, defers_issue, batches = std::move(batches)](const IssuedTimestamp& issued) {
        fetch_.reset();
        issuer_.observe_fetch(issued);
        send_batches(batches, issued, defers_issue && issued.tablet_id);
        if (!used_outboxes_.empty()) schedule_flush(context_.scheduler.get_time());
      });
}

void WritePipeline::send_batches(const std::vector<Batch>& batches, const IssuedTimestamp& issued,
                                 bool defers_issue) {
  request_.issued = issued;
  min_commit_timestamp_ = defers_issue ? issuer_.choose_commit_timestamp(issued) : Timestamp();
  for (const Batch& batch : batches) {
    send_writes(*batch.server, batch.isolated, true);
    send_writes(*batch.server, batch.healthy, false);
  }
}

// Only Raft peers synchronize their clocks, so another server's time is no estimate for a sole
// voter.
std::optional<Timestamp> WritePipeline::find_attempt_time(const RemoteServer& server,
                                                          const WriteList& list) const {
  if (const auto clock = outboxes_[server.index].clock->find_recent_clock()) return clock;
  const bool has_single_voter = std::ranges::any_of(list.writes, [](const PendingWrite* write) {
    return write->state == WriteState::kQueued && write->tablet->replicas.size() == 1;
  });
  return has_single_voter ? std::nullopt : context_.clock.find_recent_clock();
}

void WritePipeline::send_writes(RemoteServer& server, const WriteList& list, bool is_isolated) {
  const std::vector<PendingWrite*>& writes = list.writes;
  if (writes.empty()) return;
  const std::optional<Timestamp> clock = find_attempt_time(server, list);
  request_.timeout =
      std::clamp(call_latency_ * kTimeoutLatencyFactor,
                 is_isolated ? kIsolatedCallTimeout : kHealthyCallTimeout, kIsolatedCallTimeout);
  for (size_t index = 0; index < writes.size();) {
    Call call{&server, context_.scheduler.get_time(), is_isolated, !clock,
              clock && min_commit_timestamp_};
    call.list.writes.reserve(writes.size() - index);
    request_.writes.clear();
    MonotonicTime deadline = call.start_time;
    for (size_t size_bytes = 0; index < writes.size() && size_bytes < kMaxRequestBytes; ++index) {
      PendingWrite& write = *writes[index];
      if (write.state != WriteState::kQueued) continue;
      // The leader may have changed while the write waited for its flush.
      if (write.tablet->leader != &server && redirect_write(write)) continue;
      if (context_.router.is_bypassed(*write.tablet, server)) {
        get_queue(write).is_leader_known = true;
        retry_write(write, 0s);
        continue;
      }
      write.call_id = last_call_id_ + 1;
      call.list.add_write(write);
      write.state = clock ? WriteState::kInFlight : WriteState::kFetchingClock;
      if (!clock) continue;
      // A retry record is needed only from the first attempt that may have had an effect.
      if (!write.is_ambiguous) write.first_attempt = *clock;
      request_.writes.push_back(make_tablet_write(write));
      deadline = std::max(deadline, get_deadline(*write.submission));
      size_bytes += write.operations_size + sizeof(WriteIdentity);
    }
    if (call.list.writes.empty()) break;
    request_.max_delay = std::min(deadline - call.start_time, ServerPool::kMaxCallDuration);
    std::string request =
        clock ? encode_message(request_) : encode_message(LatestSnapshotRequest{request_.timeout});
    if (call.defers_issue) {
      std::string prefix;
      ByteWriter(prefix).write_fixed(min_commit_timestamp_.value);
      request.insert(0, prefix);
    }
    start_call(std::move(call), request);
  }
}

void WritePipeline::start_call(Call call, const std::string& request) {
  const uint64_t call_id = ++last_call_id_;
  const RpcMethod write_method = call.defers_issue ? kDeferredIssueWriteMethod : kWriteMethod;
  context_.servers.send_call(
      *call.server, call.is_clock_request ? kLatestSnapshotMethod : write_method, request,
      [this, call_id](const Result<SharedBytes>& bytes) { finish_call(call_id, bytes); });
  calls_.emplace_hint(calls_.end(), call_id, std::move(call));
  if (!ticker_) ticker_.emplace(context_.scheduler, [this] { check_calls(); });
}

void WritePipeline::finish_call(uint64_t call_id, const Result<SharedBytes>& bytes) {
  const Call call = std::move(calls_.extract(call_id).mapped());
  if (call.is_clock_request) return finish_clock_request(call_id, call, bytes);
  Result<WriteResponse> response = context_.servers.decode_response<WriteResponse>(bytes);
  if (bytes && (!response || response->results.size() != call.list.writes.size())) {
    response = make_error(ErrorCode::kOutcomeUnknown, "malformed write response: server={}",
                          call.server->address);
  }
  const MonotonicTime now = context_.scheduler.get_time();
  if (response) outboxes_[call.server->index].clock->reset_clock(response->server_clock);
  if (response && !call.is_isolated) {
    call_latency_ += (now - call.start_time - call_latency_) / kLatencySmoothingFactor;
  }
  const bool is_slow = call.is_isolated && now - call.start_time > kHealthyCallTimeout / 2;
  for (size_t index = 0; index < call.list.writes.size(); ++index) {
    PendingWrite& write = *call.list.writes[index];
    if (!is_in_call(write, call_id)) continue;
    if (is_slow) write.tablet->isolation_end_time = now + kIsolationDuration;
    if (response) {
      if (const WriteStatus status = response->results[index].status;
          status == WriteStatus::kExpired || status == WriteStatus::kRenewable) {
        context_.clock.reset_clock(response->server_clock);
      }
      // Nobody sees a binding, and it ends before the other writes of its flush.
      if (call.defers_issue && !write.submission->session->is_binding) {
        Timestamp& timestamp = write.submission->max_deferred_timestamp;
        timestamp = std::max(timestamp, response->results[index].commit_timestamp);
      }
      handle_result(write, *call.server, response->results[index]);
    } else {
      handle_failure(write, *call.server, {.error = response.error()});
    }
  }
}

void WritePipeline::finish_clock_request(uint64_t call_id, const Call& call,
                                         const Result<SharedBytes>& bytes) {
  auto response = context_.servers.decode_response<LatestSnapshotResponse>(bytes);
  if (response && !response->server_clock) {
    response =
        make_error(ErrorCode::kNotLeader, "server {} leads no tablet yet", call.server->address);
  }
  if (response) outboxes_[call.server->index].clock->reset_clock(response->server_clock);
  for (PendingWrite* const pointer : call.list.writes) {
    PendingWrite& write = *pointer;
    if (!is_in_call(write, call_id)) continue;
    if (!response) {
      handle_failure(write, *call.server, {.error = response.error()});
    } else {
      dispatch_again(write);
    }
  }
}

void WritePipeline::handle_result(PendingWrite& write, RemoteServer& server,
                                  const TabletWriteResult& result) {
  const bool has_row_outcomes =
      result.status == WriteStatus::kApplied ||
      (result.status == WriteStatus::kAlreadyFinished && result.outcomes.size() > 1);
  if (has_row_outcomes && result.outcomes.size() != write.row_count) {
    if (auto outcomes = select_outcomes(write, write.tablet->subbucket, result.outcomes);
        outcomes && outcomes->size() == write.row_count) {
      return handle_result(write, server,
                           {result.status, result.commit_timestamp, *std::move(outcomes)});
    }
    write.is_ambiguous = true;
    return abandon_write(write, {ErrorCode::kOutcomeUnknown,
                                 "the number of outcomes differs from the number of rows"});
  }
  switch (result.status) {
    case WriteStatus::kApplied:
      record_commit(write, result);
      return finish_write(write);
    case WriteStatus::kAlreadyFinished:
      if (!write.submission->session->is_restartable) {
        return abandon_write(write, {ErrorCode::kConflict,
                                     "a later session of the same name, such as another import of "
                                     "the same file, has taken over"});
      }
      record_earlier_delivery(write, result);
      return finish_write(write);
    case WriteStatus::kSequenceReused:
      return fail_write(
          write, RowOutcome::kNotApplied,
          {ErrorCode::kInvalidArgument,
           fmt::format("the sequence number was used before for other rows: sequence={}",
                       get_sequence(write) / kMaxPartCount)});
    case WriteStatus::kPurged:
      write.is_ambiguous = true;
      return abandon_write(
          write, {ErrorCode::kOutcomeUnknown,
                  fmt::format("the resend was not applied again, and its earlier outcome "
                              "is unknown: it is too old, has its rows in another order, "
                              "differs after a change of columns or an upgrade, or its records "
                              "were lost: sequence={}",
                              get_sequence(write) / kMaxPartCount)});
    case WriteStatus::kFenced:
      return fail_write(
          write, RowOutcome::kNotApplied,
          {ErrorCode::kConflict, "a higher sequence number of this client ID was applied first"});
    case WriteStatus::kExpired:
      if (!write.is_ambiguous) return retry_write(write, 0s);
      return abandon_write(write, {ErrorCode::kOutcomeUnknown,
                                   "the retry is older than the tablet's retry records"});
    case WriteStatus::kRenewable:
      write.is_ambiguous = false;
      return retry_write(write, 0s);
    case WriteStatus::kOutOfOrder:
      return retry_write(write, 0s);
    case WriteStatus::kFailed:
      return handle_failure(write, server, *result.failure);
  }
}

void WritePipeline::handle_failure(PendingWrite& write, RemoteServer& server,
                                   const TabletError& failure) {
  RemoteTablet& tablet = *write.tablet;
  const ErrorCode code = failure.error.code;
  context_.router.observe_split(tablet, failure);
  // A binding is idempotent.
  write.is_ambiguous |= write.state == WriteState::kInFlight && is_ambiguous(code) &&
                        !write.submission->session->is_binding;
  // A producer's sequence may stem from an earlier process, and needs the archived records.
  if (is_unapplied_write_error(failure.error) && !write.submission->session->is_restartable)
    mark_writes_unapplied(write);
  // A write that may have preceded the truncation must not appear again after it.
  if (has_successor(write) && (tablet.is_split() || !write.is_ambiguous))
    return move_to_successors(write);
  if (tablet.is_deleted && !tablet.table->is_dropped &&
      write.submission->session->binding_session) {
    return look_up_removed_write(write);
  }
  if (tablet.is_deleted) {
    if (!move_to_new_ranges(write)) abandon_write(write, make_deletion_error(tablet));
    return;
  }
  if (!is_transient(code)) return abandon_write(write, failure.error);
  if (code == ErrorCode::kSchemaMismatch) {
    const Result<size_t> row_count =
        validate_operations(tablet.table->get_schema(), write.submission->get_operations(write));
    if (!row_count) return abandon_write(write, {code, row_count.error().message});
    const Result<void> is_allowed = check_definition(*write.submission, *tablet.table->routes);
    if (!is_allowed) return abandon_write(write, is_allowed.error());
  }
  const MonotonicTime now = context_.scheduler.get_time();
  if (code == ErrorCode::kTimedOut) tablet.isolation_end_time = now + kIsolationDuration;
  const WriteQueue& queue = get_queue(write);
  const bool is_redirected =
      (code == ErrorCode::kNotLeader || code == ErrorCode::kOutcomeUnknown) &&
      (tablet.leader != &server || !failure.leader_address.empty());
  context_.router.handle_failure(tablet, server, failure,
                                 queue.failure_count > 0 ? now - queue.first_failure_time : 0s);
  write.submission->last_transient_error = failure.error;
  if (is_redirected && tablet.leader != &server && redirect_write(write)) return;
  retry_write(write, tablet.leader == &server ? failure.retry_delay : 0s);
}

// An unresponsive leader's writes move as soon as another replica has taken over.
void WritePipeline::check_calls() {
  if (calls_.empty()) return ticker_.reset();
  const MonotonicTime now = context_.scheduler.get_time();
  for (const auto& [call_id, call] : calls_) {
    RemoteServer& server = *call.server;
    if (now - call.start_time >= ServerPool::kCheckDelay) context_.servers.check_server(server);
    const bool is_overdue = context_.servers.may_have_lost_leaderships(server);
    if (!is_overdue && !context_.servers.is_silent(server)) continue;
    for (PendingWrite* const pointer : call.list.writes) {
      PendingWrite& write = *pointer;
      if (!is_in_call(write, call_id)) continue;
      if (write.tablet->leader == &server && !write.tablet->is_deleted) {
        if (is_overdue) context_.router.probe_leader(*write.tablet);
      } else if (!write.tablet->is_deleted || context_.servers.is_unresponsive(server)) {
        get_queue(write).is_leader_known = true;
        handle_failure(write, server,
                       {.error = {ErrorCode::kConnectionLost, server.address + " is silent"}});
      }
    }
  }
}

bool WritePipeline::redirect_write(PendingWrite& write) {
  WriteQueue& queue = get_queue(write);
  if (queue.failure_count > 0 || std::exchange(write.was_redirected, true)) return false;
  ++context_.statistics.write_retry_count;
  dispatch_again(write);
  // New writes wait until those that are still at the former leader have followed this one.
  queue.is_recovering = write.next != nullptr && write.next->state != WriteState::kWaiting;
  if (queue.is_recovering) return true;
  const MonotonicTime now = context_.scheduler.get_time();
  for (PendingWrite* held = write.next; held != nullptr; held = held->next) {
    if (held->state == WriteState::kWaiting) dispatch_write(*held, queue, now);
  }
  return true;
}

void WritePipeline::retry_write(PendingWrite& write, Duration min_delay) {
  const MonotonicTime now = context_.scheduler.get_time();
  WriteQueue& queue = get_queue(write);
  ++context_.statistics.write_retry_count;
  write.state = WriteState::kWaiting;
  --queue.active_count;
  queue.is_recovering = true;
  if (!std::exchange(queue.has_failed, true) && queue.failure_count++ == 0) {
    queue.first_failure_time = now;
  }
  const Duration backoff = queue.failure_count <= kImmediateRetryCount
                               ? 0s
                               : get_retry_delay(now - queue.first_failure_time);
  queue.retry_time = std::max(queue.retry_time, now + std::max(min_delay, backoff));
  advance_queue(write.submission->session, write.tablet->tablet_chain_id);
}

// Requires a recovering queue that is not empty.
void WritePipeline::advance_queue(const std::shared_ptr<SessionState>& session,
                                  TabletId tablet_chain_id) {
  WriteQueue& queue = session->queues.find(tablet_chain_id)->second;
  if (queue.active_count > 0) return;
  const MonotonicTime now = context_.scheduler.get_time();
  if (std::exchange(queue.is_leader_known, false) || !queue.has_failed ||
      can_move_to_successor(*queue.first)) {
    queue.is_recovering = queue.has_failed = false;
    queue.failure_count = 0;
    for (PendingWrite* write = queue.first; write; write = write->next) {
      while (can_move_to_successor(*write)) write->tablet = write->tablet->successors.front().get();
      dispatch_write(*write, queue, now);
    }
  } else if (queue.retry_time <= now) {
    queue.has_failed = false;
    dispatch_write(*queue.first, queue, now);
  } else if (!std::exchange(queue.is_retry_scheduled, true)) {
    retries_.emplace(queue.retry_time, std::pair(session, tablet_chain_id));
    if (!retry_timer_.is_pending() || queue.retry_time < retry_timer_.get_deadline()) {
      retry_timer_.start_timer(queue.retry_time - now, [this] { run_retries(); });
    }
  }
}

void WritePipeline::run_retries() {
  const MonotonicTime now = context_.scheduler.get_time();
  while (!retries_.empty() && retries_.begin()->first <= now) {
    const auto [session, tablet_chain_id] = std::move(retries_.extract(retries_.begin()).mapped());
    const auto queue = session->queues.find(tablet_chain_id);
    if (queue != session->queues.end() && std::exchange(queue->second.is_retry_scheduled, false) &&
        queue->second.is_recovering) {
      advance_queue(session, tablet_chain_id);
    }
  }
  if (retries_.empty()) return;
  retry_timer_.start_timer(retries_.begin()->first - now, [this] { run_retries(); });
}

void WritePipeline::cancel_submission(OperationId id) {
  if (const auto found = submissions_.find(id); found != submissions_.end()) {
    ++found->second->session->request_count;
    abandon_submission(*found->second, {ErrorCode::kCancelled, "the write was cancelled"});
  } else {
    issuer_.cancel_submissions([&](const Submission& submission) { return submission.id == id; });
  }
}

void WritePipeline::cancel_session(SessionState& session) {
  // Newest first, so that no waiting write is sent because its predecessor was cancelled.
  while (!session.submissions.empty()) cancel_submission(session.submissions.rbegin()->second->id);
  issuer_.cancel_submissions(
      [&](const Submission& submission) { return submission.session.get() == &session; });
}

void WritePipeline::abandon_submission(Submission& submission, const Error& cause) {
  if (submission.is_held) return abandon_blocked_submission(submission, cause);
  const auto abandon_unfinished_write = [&](PendingWrite& write) {
    if (write.state == WriteState::kFinished) return;
    write.is_ambiguous |= write.state == WriteState::kInFlight;
    abandon_write(write, cause);
  };
  std::ranges::for_each(submission.writes | std::views::reverse, abandon_unfinished_write);
  std::ranges::for_each(submission.divided_writes | std::views::keys | std::views::reverse,
                        abandon_unfinished_write);
}

void WritePipeline::abandon_write(PendingWrite& write, const Error& cause) {
  // Only a tablet's record can show that no earlier submission has applied a producer's sequence.
  const bool is_unknown = write.is_ambiguous || write.submission->session->is_restartable;
  fail_write(write, is_unknown ? RowOutcome::kUnknown : RowOutcome::kNotApplied, cause);
}

void WritePipeline::fail_write(PendingWrite& write, RowOutcome outcome, const Error& cause) {
  set_outcomes(write, outcome);
  std::optional<Error>& error = write.submission->result.error;
  if (!error) error = cause;
  finish_write(write);
}

void WritePipeline::finish_write(PendingWrite& write) {
  // A call or an outbox can keep the submission alive beyond this.
  write.lookup.reset();
  Submission& submission = *write.submission;
  auto& queues = submission.session->queues;
  const auto entry = queues.find(write.tablet->tablet_chain_id);
  WriteQueue& queue = entry->second;
  if (std::exchange(write.state, WriteState::kFinished) != WriteState::kWaiting) {
    --queue.active_count;
  }
  (write.previous ? write.previous->next : queue.first) = write.next;
  (write.next ? write.next->previous : queue.last) = write.previous;
  if (queue.first == nullptr) {
    queues.erase(entry);
    if (write.tablet->is_deleted) release_submissions(*submission.session);
  } else if (queue.is_recovering) {
    advance_queue(submission.session, write.tablet->tablet_chain_id);
  }
  if (--submission.unfinished_write_count == 0) finish_submission(submission);
}

void WritePipeline::finish_submission(Submission& submission) {
  const MonotonicTime deadline = get_deadline(submission);
  submission.timeout_timer.cancel_timer();
  SessionState& session = *submission.session;
  session.submissions.erase(submission.first_sequence);
  if (submission.result.error) {
    session.lowest_failed_sequence =
        std::min(session.lowest_failed_sequence, submission.first_sequence);
  }
  buffered_bytes_ -= get_buffered_bytes(submission);
  issuer_.issue_commits(std::move(submissions_.extract(submission.id).mapped()), deadline);
}

void WritePipeline::schedule_report(std::shared_ptr<Submission> submission) {
  if (finished_submissions_.empty()) {
    context_.scheduler.get_loop().defer_task(
        lifetime_.guard_callback([this] { report_results(); }));
  }
  finished_submissions_.push_back(std::move(submission));
}

void WritePipeline::report_results() {
  context_.timestamps.get_recent_snapshots().record_write();
  for (const auto& submission : std::exchange(finished_submissions_, {})) {
    --submission->session->unreported_count;
    std::exchange(submission->on_result, nullptr)(std::move(submission->result));
  }
}

}  // namespace nyala::client_internal
