#include "gateway/transaction/commit.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/postgres/backend_activity.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/absence_checks.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/range_coverage.h"
#include "gateway/transaction/table_reads.h"
#include "gateway/transaction/write_errors.h"
#include "protocol/table_lock_error.h"

extern "C" {
#include <executor/spi.h>
#include <storage/proc.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Each attempt follows a change that replaced the tablets of a table.
constexpr int kMaxRouteAttemptCount = 8;
constexpr auto kTabletReadyTimeout = 5s;
/// A retry may take this many times as long as the attempt before it, and still have its keys.
constexpr int kReservationFactor = 3;
/// Below the default timeout of the writers that wait for those keys. A slow statement exceeds it
/// to get the minimum factor, since it could otherwise never commit.
constexpr Duration kMaxReservationDuration = 20s;
constexpr int kMinReservationFactor = 2;
/// Above the time to copy the largest transaction's rows.
constexpr Duration kTableReservationDuration = 1h;
/// Exceeds the age that a table's reservation can reach.
constexpr Duration kMarkReservationDuration = 24h;
/// For tablets that do not answer. A table must be removable without them.
constexpr Duration kMaxReservationWait = 5s;
/// Only the younger of two transactions with reservations waits, so only that one fails.
constexpr Duration kDeadlockTimeout = 3s;
/// As long as an idle transaction can delay the DDL of another gateway.
constexpr Duration kMaxIdleReservationDuration = 3s;
/// Above the interval of CommitOptions::on_lock_wait.
constexpr Duration kMaxTableWaitAge = 2s;
/// So many absence checks are renewed and sent within milliseconds.
constexpr size_t kMaxUnreservedCheckCount = 1024;
/// A commit is a conflict once it has been rejected with errors of so many different rows.
constexpr size_t kMaxMarkedErrorCount = 8;
/// How long an insert that a mark has rejected waits for the commit of that mark's owner.
constexpr auto kMaxInsertWait = 3s;
constexpr long kInsertPollMicroseconds = 10'000;

enum class CommitMode : uint8_t { kDefault, kOnlyMarks, kReportOutcomes };

OutcomeDetail choose_outcome_detail(CommitMode mode) {
  // A procedure continues after its commit, and may not call the client library for long.
  return mode == CommitMode::kOnlyMarks || SPI_inside_nonatomic_context()
             ? OutcomeDetail::kExact
             : OutcomeDetail::kIsApplied;
}

Transaction& get_cluster_transaction() {
  Transaction*& transaction = get_process_context().cluster.transaction;
  if (transaction == nullptr) transaction = get_backend_client().create_transaction().release();
  return *transaction;
}

/// Adds the table to `tables` if that lacks it, unless the transaction removes its tablets.
const TableHandle& get_target_table(const WriteBuffer& buffer, const WriteChunk& chunk,
                                    std::map<Oid, TableHandle>& tables) {
  if (chunk.discarded_by) return buffer.get_stored_table(chunk.relation_id);
  TableHandle& table = tables[chunk.relation_id];
  if (table == nullptr) {
    table = open_table_for_scan(OpenRelation(chunk.relation_id, NoLock).get_relation());
  }
  return table;
}

/// Returns `batch` without the rows of dropped ranges, or nothing if it has none or inserts rows.
std::optional<WriteBatch> remove_dropped_rows(const TableHandle& table, const WriteBatch& batch) {
  const TableHandle newest = get_backend_client().get_async_client().get_newest_table(table);
  if (batch.spec.kind <= OperationKind::kUpsert || !newest->partition_schema.range_key_index)
    return std::nullopt;
  const std::vector<uint32_t> rows = find_rows_in_ranges(
      view_ranges(*newest), *newest->partition_schema.range_key_index, batch.rows);
  if (rows.size() == batch.rows.row_count) return std::nullopt;
  return WriteBatch{batch.spec, select_rows(batch.rows, rows)};
}

/// Adds to `tables` those that it lacks. Returns false if a row that must exist or have an outcome
/// was dropped with its range, or if marks that a write must check may be lost.
Result<bool> add_chunks(WriteBuffer& buffer, std::span<const WriteChunk* const> chunks,
                        const AbsenceChecks& absence_checks, std::map<Oid, TableHandle>& tables,
                        CommitMode mode = CommitMode::kDefault) {
  for (const WriteChunk* chunk : chunks) {
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    const TableHandle& table = get_target_table(buffer, *chunk, tables);
    const OutcomeSet outcomes = chunk->options.allowed_outcomes;
    const auto add_batch = [&](const WriteBatch& batch) {
      return get_backend_client().add_writes(get_cluster_transaction(), table, batch, outcomes);
    };
    std::shared_ptr<const WriteBatch> chunk_batch = absence_checks.load_batch(*chunk);
    if (chunk_batch->spec.mark.action == MarkAction::kCheck && !chunk->options.is_predicted &&
        !get_transaction().get_marks().checks_upserts()) {
      auto unchecked_batch = std::make_shared<WriteBatch>(*chunk_batch);
      unchecked_batch->spec.mark = {};
      chunk_batch = std::move(unchecked_batch);
    }
    // New tablets lack the marks of those that they replace.
    if (const MarkRequest& mark = chunk_batch->spec.mark;
        mark.action == MarkAction::kCheck && !chunk->options.is_rolled_back &&
        mark.write_time <
            get_backend_client().get_async_client().get_newest_table(table)->earliest_snapshot) {
      return false;
    }
    Result<void> result = add_batch(*chunk_batch);
    if (!result && result.error().code == ErrorCode::kNotFound) {
      if (const auto remainder = remove_dropped_rows(table, *chunk_batch)) {
        if (!outcomes.has_outcome(RowOutcome::kNotFound) || mode == CommitMode::kReportOutcomes)
          return false;
        result = add_batch(*remainder);
      }
    }
    if (result) continue;
    if (result.error().code == ErrorCode::kSchemaMismatch) return std::unexpected(result.error());
    throw_submission_error(chunk->relation_id, *table, result.error(),
                           /*is_commit=*/chunk->role == ChunkRole::kOperation);
  }
  return true;
}

bool is_stale_route(const Result<CommitResult>& result) {
  return !result && (result.error().code == ErrorCode::kSchemaMismatch ||
                     result.error().code == ErrorCode::kNotFound);
}

Duration get_lock_timeout() {
  return LockTimeout > 0 ? std::chrono::milliseconds(LockTimeout) : Duration::max();
}

/// True if a transaction whose reservation this one waits for may wait for this one's reservation,
/// or for its DDL.
bool can_deadlock() {
  return get_transaction().has_reserved_tables() || get_transaction().get_ddl().has_changes();
}

/// Returns how long a write waits for a table that another transaction has reserved.
Duration get_table_wait() {
  return std::min(get_lock_timeout(), can_deadlock() ? kDeadlockTimeout : Duration::max());
}

void record_table_wait() {
  get_shared_state().last_table_wait_time = std::chrono::steady_clock::now();
}

CommitResult get_commit_result(Result<CommitResult> result) {
  if (result) return *std::move(result);
  if (result.error().code != ErrorCode::kOutcomeUnknown) {
    const Error error = explain_commit_timeout(result.error());
    if (!is_table_lock_error(error)) throw_error(error);
    if (get_table_wait() < get_lock_timeout())
      throw_concurrent_ddl("Another transaction with DDL has locked a written table.");
    throw SqlError{
        .sqlstate = ERRCODE_LOCK_NOT_AVAILABLE,
        .message = "could not obtain a lock on a written table in time",
        .detail = "Another transaction with DDL has locked it. The write has no effect."};
  }
  // PostgreSQL's own error for the cancellation would imply a rollback.
  QueryCancelPending = false;
  throw SqlError{.sqlstate = ERRCODE_T_R_STATEMENT_COMPLETION_UNKNOWN,
                 .message = "outcome unknown: the transaction commits entirely or not at all",
                 .detail = format_as(result.error()),
                 .hint = "Repeating an upsert is safe; repeating an increment is not."};
}

Duration get_reservation_duration(Duration attempt_duration) {
  return std::clamp(kMaxReservationDuration, kMinReservationFactor * attempt_duration,
                    kReservationFactor * attempt_duration);
}

/// Keeps the tablets from forgetting keys while many absence checks are renewed and sent.
void reserve_loaded_tablets(WriteBuffer& buffer) {
  SpillVector<WriteChunk> checks;
  size_t row_count = 0;
  for (const WriteChunk& check : buffer.get_checks()) {
    if (!check.checks_purged_keys) continue;
    // Only a commit that is rejected reserves keys.
    checks.emplace_back(check).options.allowed_outcomes = {};
    row_count += check.row_count;
  }
  if (row_count <= kMaxUnreservedCheckCount) return;
  SpillVector<const WriteChunk*> chunks;
  for (const WriteChunk& check : checks) chunks.push_back(&check);
  std::map<Oid, TableHandle> tables;
  // The commit itself reports why it cannot be sent.
  if (!add_chunks(buffer, chunks, AbsenceChecks(buffer), tables).value_or(false))
    return release_reserved_keys();
  const Result<CommitResult> result = get_backend_client().commit_writes(
      get_cluster_transaction(), {.timeout = get_commit_timeout(),
                                  .reserves_rejected_keys = true,
                                  .reserves_all_keys = true,
                                  .reservation_duration = kMaxReservationDuration});
  if (!result) release_reserved_keys();
}

/// Removes those of `tables` that have only the locks and checks of rolled-back writes.
std::map<Oid, TableHandle> omit_rolled_back_tables(std::span<const WriteChunk* const> chunks,
                                                   std::map<Oid, TableHandle> tables) {
  std::map<Oid, bool> is_written;
  for (const WriteChunk* chunk : chunks)
    is_written[chunk->relation_id] |= !chunk->options.is_rolled_back;
  for (const auto& [relation_id, has_writes] : is_written) {
    if (!has_writes) tables.erase(relation_id);
  }
  return tables;
}

/// Follows the tables to new tablets, where the checks apply just as well. DDL is sent only once.
/// Returns nothing if the writes may stem from truncated or dropped rows.
std::optional<CommitResult> send_commit(WriteBuffer& buffer,
                                        std::span<const WriteChunk* const> chunks, DdlCommit ddl,
                                        std::optional<Duration> attempt_duration,
                                        CommitMode mode = CommitMode::kDefault,
                                        std::span<const ColumnId> returned_columns = {}) {
  const bool has_only_marks = mode == CommitMode::kOnlyMarks;
  const bool has_ddl = ddl.decide_in_catalog != nullptr;
  if (has_ddl) reserve_loaded_tablets(buffer);
  for (const TableHandle& table : ddl.participants) get_cluster_transaction().remove_tablets(table);
  for (const auto& [table, unchanged_since] : ddl.locked_tables) {
    get_cluster_transaction().lock_tablets(table, unchanged_since);
  }
  const auto start_time = std::chrono::steady_clock::now();
  const auto deadline = start_time + get_commit_timeout();
  AbsenceChecks absence_checks(buffer);
  if (has_ddl) absence_checks.renew_all_checks();
  for (int attempt_count = 0;;) {
    const Result<bool> added = add_chunks(buffer, chunks, absence_checks, ddl.write_targets, mode);
    if (added &&
        (!*added || has_read_truncated_rows(omit_rolled_back_tables(chunks, ddl.write_targets)))) {
      return std::nullopt;
    }
    // The masters reject DDL that lacks an earlier entry.
    const auto catalog_time =
        has_ddl || has_only_marks ? std::nullopt : std::optional(check_write_catalog());
    // If other writers outpace one renewal, they wait during the next.
    const bool reserves_all_keys = absence_checks.has_failed_check();
    const auto renewal_duration =
        std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start_time);
    // A longer duration makes a commit older, and so lets the marks pass their own reservation.
    const Duration reservation_duration =
        has_only_marks && !attempt_duration && get_transaction().has_reserved_tables()
            ? kMarkReservationDuration
            : get_reservation_duration(attempt_duration.value_or(0s) +
                                       (reserves_all_keys ? renewal_duration : 0s));
    Result<CommitResult> result = added.and_then([&](bool) {
      return get_backend_client().commit_writes(
          get_cluster_transaction(),
          {.timeout = get_commit_timeout(),
           .max_timeout_extension = get_max_timeout_extension(),
           .lock_timeout = get_table_wait(),
           .on_lock_wait = record_table_wait,
           .reports_row_outcomes = mode == CommitMode::kReportOutcomes,
           .returned_columns = {std::from_range, returned_columns},
           .reserves_rejected_keys = attempt_duration || reserves_all_keys,
           .reserves_all_keys = reserves_all_keys,
           .reservation_duration = reservation_duration,
           .decide_in_catalog = std::exchange(ddl.decide_in_catalog, nullptr),
           .applied_catalog_time = catalog_time,
           .min_write_versions = ddl.min_write_versions,
           .row_size_check_times = ddl.row_size_check_times,
           .outcome_detail = choose_outcome_detail(mode)});
    });
    // A commit with DDL may return before a slow tablet has executed it.
    if (!has_only_marks &&
        (has_ddl || (!result && result.error().code == ErrorCode::kOutcomeUnknown)))
      get_transaction().get_marks().replace_owner();
    const bool is_stale_catalog = !result && result.error().code == ErrorCode::kStaleCatalog &&
                                  catalog_time && has_later_catalog_commit(*catalog_time);
    if (is_stale_catalog && std::chrono::steady_clock::now() < deadline) continue;
    if (!has_ddl && result && result->rejected_row &&
        result->rejected_row->outcome == RowOutcome::kConflict &&
        absence_checks.renew_failed_check(*chunks[result->rejected_row->batch_index],
                                          attempt_duration.has_value())) {
      continue;
    }
    if (has_ddl || !is_stale_route(result) || ++attempt_count == kMaxRouteAttemptCount) {
      if (reserves_all_keys && !attempt_duration) release_reserved_keys();
      // Marks change no row, so the statement has no effect whatever their outcome.
      if (has_only_marks && !result && result.error().code == ErrorCode::kOutcomeUnknown) {
        pg_call([] { CHECK_FOR_INTERRUPTS(); });
        result =
            make_error(ErrorCode::kTimedOut,
                       "the tablets did not confirm the row marks; the statement has no effect");
      }
      if (is_stale_route(result) && get_transaction().get_single_write() != nullptr)
        check_unapplied_ddl();
      return get_commit_result(std::move(result));
    }
    get_cluster_transaction().clear_writes();
    for (auto& [relation_id, table] : ddl.write_targets) {
      table = refetch_written_table(table->id, kTabletReadyTimeout);
    }
  }
}

bool is_conflict(const WriteChunk& chunk, RowOutcome outcome, bool can_retry) {
  if (chunk.role != ChunkRole::kOperation) return true;
  // The error of a row cannot be described without its table.
  if (chunk.discarded_by && !get_table_id(chunk.relation_id)) return true;
  const ChunkOptions& options = chunk.options;
  // The next attempt raises the error in the statement, where a handler can catch it.
  if (outcome == RowOutcome::kDuplicateKey)
    return !options.is_plain_insert || (options.is_predicted && can_retry);
  // No prediction covers the size of a row.
  return outcome == RowOutcome::kConflict || kSuccessfulOutcomes.has_outcome(outcome) ||
         (options.is_predicted && outcome != RowOutcome::kRowTooLarge);
}

/// Returns false if `key` still has no row after kMaxInsertWait.
bool wait_for_row(const TableHandle& table, const std::string& key) {
  const auto deadline = std::chrono::steady_clock::now() + kMaxInsertWait;
  while (std::chrono::steady_clock::now() < deadline) {
    ScanPlan plan = get_or_throw(make_projection_plan(table->schema, table->schema.key_columns));
    plan.keys = std::vector{key};
    const Result<ScanResult> rows = get_backend_client().collect_rows(table, std::move(plan));
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    if (!rows || !rows->batches.empty()) return rows.has_value();
    pg_usleep(kInsertPollMicroseconds);
  }
  return false;
}

/// Like send_commit, but a row's error is returned only if it persists after the row is marked.
std::optional<CommitResult> send_commit_marking_errors(WriteBuffer& buffer,
                                                       std::span<const WriteChunk* const> chunks,
                                                       DdlCommit ddl,
                                                       std::optional<Duration> attempt_duration,
                                                       std::span<const ColumnId> returned_columns) {
  const bool has_ddl = ddl.decide_in_catalog != nullptr;
  std::set<std::pair<Oid, std::string>> marked_rows;
  bool has_waited = false;
  while (marked_rows.size() < kMaxMarkedErrorCount) {
    auto result = send_commit(buffer, chunks, std::exchange(ddl, {}), attempt_duration,
                              CommitMode::kDefault, returned_columns);
    if (!result || !result->rejected_row) return result;
    const RejectedRow& row = *result->rejected_row;
    if (row.outcome == RowOutcome::kRowTooLarge && !returned_columns.empty()) return std::nullopt;
    const WriteChunk& chunk = *chunks[row.batch_index];
    // Of two inserts of a key, one gets 23505 instead of 40001 if the other commits.
    if (row.outcome == RowOutcome::kConflict && chunk.role == ChunkRole::kOperation &&
        chunk.options.is_plain_insert && chunk.options.has_stored_table && !has_ddl &&
        !attempt_duration && !std::exchange(has_waited, true) &&
        wait_for_row(buffer.get_stored_table(chunk.relation_id), row.key)) {
      continue;
    }
    if (is_conflict(chunk, row.outcome, attempt_duration.has_value()) ||
        !chunk.options.has_stored_table || chunk.discarded_by ||
        !marked_rows.emplace(chunk.relation_id, row.key).second) {
      return result;
    }
    const bool is_marked = get_transaction().get_marks().mark_rejected_key(
        chunk.relation_id, buffer.get_stored_table(chunk.relation_id), row.key, row.outcome);
    // DDL can be sent only once. A duplicate without a stored row may be the transaction's own.
    if (has_ddl || (is_marked && row.outcome == RowOutcome::kDuplicateKey)) return result;
  }
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> commit_atomically(WriteBuffer& buffer, DdlCommit ddl,
                                          std::optional<Duration> attempt_duration,
                                          ReturnedRow* returned_row) {
  absl::Cleanup clear_after_error = release_reserved_keys;
  const auto returned_columns =
      returned_row != nullptr ? returned_row->get_columns() : std::span<const ColumnId>();
  if (!returned_columns.empty() && buffer.get_row_count() != 1) return std::nullopt;
  const SpillVector<const WriteChunk*> chunks = order_chunks(buffer);
  std::optional<CommitResult> result = send_commit_marking_errors(
      buffer, chunks, std::move(ddl), attempt_duration, returned_columns);
  if (!result) return std::nullopt;
  const std::optional<RejectedRow>& rejected = result->rejected_row;
  if (rejected && !is_conflict(*chunks[rejected->batch_index], rejected->outcome,
                               attempt_duration.has_value())) {
    // Only the first rejection is reported. Another tablet may have rejected the write that locks
    // the key.
    if (rejected->outcome == RowOutcome::kDuplicateKey &&
        chunks[rejected->batch_index]->options.is_predicted &&
        get_transaction().detect_concurrent_writes(
            chunks[rejected->batch_index]->first_operation)) {
      return std::nullopt;
    }
    const OpenRelation relation(chunks[rejected->batch_index]->relation_id, NoLock);
    throw make_row_error(relation.get_relation(), rejected->outcome, rejected->key,
                         rejected->cause);
  }
  std::move(clear_after_error).Cancel();
  if (rejected) {
    record_conflict();
    return std::nullopt;
  }
  record_commit_timestamp(result->commit_timestamp);
  get_transaction().get_marks().record_commit(result->commit_timestamp);
  if (returned_row != nullptr) returned_row->set_values(std::move(result->returned_values));
  return result->outcome_counts.get_applied_count();
}

std::optional<std::vector<RowOutcome>> commit_reporting_outcomes(WriteBuffer& operations) {
  const absl::Cleanup clear_writes = release_reserved_keys;
  std::optional<CommitResult> result = send_commit(operations, order_chunks(operations), {},
                                                   std::nullopt, CommitMode::kReportOutcomes);
  if (!result || result->rejected_row) return std::nullopt;
  record_commit_timestamp(result->commit_timestamp);
  get_transaction().get_marks().record_commit(result->commit_timestamp);
  return std::move(result->outcomes);
}

bool evaluate_checks(WriteBuffer& checks, std::optional<Duration> attempt_duration) {
  absl::Cleanup clear_after_error = release_reserved_keys;
  const auto result = send_commit(checks, order_chunks(checks), {}, attempt_duration);
  if (!result) return false;
  std::move(clear_after_error).Cancel();
  return !result->rejected_row;
}

std::optional<CommitResult> commit_marks(WriteBuffer& marks,
                                         std::optional<Duration> attempt_duration) {
  // A commit ends its coordinator's reservation.
  Transaction* const reserving_transaction = &get_cluster_transaction();
  std::unique_ptr<Transaction> separate_transaction;
  if (!attempt_duration && get_transaction().has_reserved_tables()) {
    separate_transaction = get_backend_client().create_transaction();
    get_process_context().cluster.transaction = separate_transaction.get();
  }
  const absl::Cleanup restore_transaction = [&] {
    get_process_context().cluster.transaction = reserving_transaction;
  };
  absl::Cleanup clear_after_error = release_reserved_keys;
  auto result =
      send_commit(marks, order_chunks(marks), {}, attempt_duration, CommitMode::kOnlyMarks);
  if (result) std::move(clear_after_error).Cancel();
  return result;
}

bool has_waiting_writer() {
  return std::chrono::steady_clock::now() <
         get_shared_state().last_table_wait_time.load() + kMaxTableWaitAge;
}

bool reserve_table_keys(std::span<const TableHandle> tables, bool has_unlocked_table) {
  absl::Cleanup clear_after_error = release_reserved_keys;
  for (const TableHandle& table : tables)
    get_cluster_transaction().lock_tablets(table, kMaxTimestamp);
  const Result<CommitResult> result = get_backend_client().commit_writes(
      get_cluster_transaction(),
      {.timeout = std::min(get_commit_timeout(), kMaxReservationWait),
       .lock_timeout = std::min(get_commit_timeout(), get_lock_timeout()),
       .only_reserves_tablets = true,
       .reservation_duration = kTableReservationDuration,
       .is_reservation_needed = make_activity_check(
           kMaxIdleReservationDuration,
           [has_unlocked_table] { return has_unlocked_table || has_waiting_writer(); })});
  pg_call([] { CHECK_FOR_INTERRUPTS(); });
  if (result) std::move(clear_after_error).Cancel();
  return result.has_value();
}

void release_reserved_keys() {
  if (Transaction* transaction = get_process_context().cluster.transaction)
    transaction->clear_writes();
}

}  // namespace nyala
