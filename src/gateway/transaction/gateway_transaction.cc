#include "gateway/transaction/gateway_transaction.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/local_features.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/conflict_prediction.h"
#include "gateway/transaction/per_row_commit.h"
#include "gateway/transaction/row_checks.h"
#include "gateway/transaction/table_reads.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <commands/tablecmds.h>
}

namespace nyala {
namespace {

/// Raises the errors that would otherwise follow the cluster's commit. Requires PostgreSQL mode.
void check_local_commit() {
  CHECK_FOR_INTERRUPTS();
  check_notification_queue();
}

}  // namespace

void GatewayTransaction::report_table_use(Relation relation, CommandId command_id) {
  for (RunningWrite* write : running_writes_) write->report_table_use(relation, command_id);
}

void GatewayTransaction::report_read(const StoredRead& read, bool is_checked) {
  for (RunningWrite* write : running_writes_) write->report_read(read);
  const OperationIndex operation_count =
      writes_.count_operations_before(read.statement->es_snapshot->curcid);
  ++value_read_count_;
  marks_.record_read();
  rolled_back_.record_read(operation_count, read.timestamp, /*reveals_values=*/true);
  if (!is_checked) row_locks_.protect_read(operation_count, read.timestamp);
}

void GatewayTransaction::report_write_read(Timestamp timestamp, bool reveals_values) {
  if (reveals_values) {
    ++value_read_count_;
    marks_.record_read();
  }
  // PostgreSQL locks a row before it reads it for a write.
  rolled_back_.record_read(writes_.get_operation_count() + 1, timestamp, reveals_values);
}

void GatewayTransaction::begin_attempt(const PlannedStmt* single_write) {
  is_attempt_running_ = is_retriable_ = true;
  attempt_start_time_ = std::chrono::steady_clock::now();
  single_write_ = single_write;
  returned_row_.begin_attempt();
  has_conflict_ = must_retry_ = false;
  rolled_back_.clear_writes();
  conflicts_.clear_writes();
  marks_.clear_marks();
}

void GatewayTransaction::end_attempts() {
  is_attempt_running_ = is_retriable_ = false;
  single_write_ = nullptr;
  returned_row_.end_attempts();
  if (std::exchange(has_reserved_keys_, false)) release_reserved_keys();
}

std::optional<Duration> GatewayTransaction::get_attempt_duration() const {
  if (!is_retriable_) return std::nullopt;
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() -
                                              attempt_start_time_);
}

void GatewayTransaction::require_retry(Relation relation, std::string_view key) {
  require_retry();
  const TableHandle table = open_table_for_scan(relation);
  if (table == nullptr) return;
  conflicts_.set_stored_table(RelationGetRelid(relation), table);
  RowChecks checks(table->schema, table, {}, [&](WriteBatch batch, OutcomeSet allowed_outcomes) {
    conflicts_.append_check(RelationGetRelid(relation), ChunkRole::kStatementCheck,
                            std::move(batch), allowed_outcomes, 0);
  });
  checks.add_conflict(key);
  checks.flush_checks();
}

void GatewayTransaction::release_tables() {
  reservation_.discard_subtransaction(TopSubTransactionId);
}

void GatewayTransaction::release_abandoned_keys(SubTransactionId subtransaction_id) {
  reservation_.discard_subtransaction(subtransaction_id);
  // The next attempt needs the keys that this one has reserved.
  if (reservation_.is_empty() && !is_attempt_running_ && std::exchange(has_reserved_keys_, false))
    release_reserved_keys();
}

void GatewayTransaction::reserve_conflicting_keys() {
  if (!is_retriable_ || conflicts_.is_empty() || ddl_.has_changes()) return;
  for (const WriteChunk& check : conflicts_.get_checks()) {
    writes_.append_check(check.relation_id, ChunkRole::kLockCheck, *conflicts_.load_batch(check),
                         {}, 0);
  }
  // Those checks allow no outcome, so this commit only reserves all of its keys.
  has_reserved_keys_ = !evaluate_checks(writes_, get_attempt_duration());
}

bool GatewayTransaction::detect_concurrent_writes(OperationIndex operation_count) {
  reserve_conflicting_keys();
  if (must_retry_ || ddl_.has_changes()) return must_retry_;
  const auto is_conditional = [&](const WriteChunk& chunk) {
    return chunk.first_operation < operation_count &&
           (chunk.options.has_condition || chunk.kind == OperationKind::kDelete);
  };
  // Otherwise the transaction was told only whether its rows exist.
  const bool checks_versions = writes_.get_checks().size() > marks_.get_release_count() ||
                               std::ranges::any_of(writes_.get_chunks(), is_conditional);
  WriteBuffer checks;
  row_locks_.append_checks_since_first_read(operation_count, checks_versions, checks);
  rolled_back_.append_checks(checks);
  if (checks.is_empty() || evaluate_checks(checks, get_attempt_duration())) return false;
  has_reserved_keys_ = is_retriable_;
  return true;
}

bool GatewayTransaction::predict_conflict() {
  if (must_retry_ || !are_row_locks_checked()) return must_retry_;
  row_locks_.protect_unchecked_reads();
  WriteBuffer checks;
  copy_version_checks(writes_, checks);
  rolled_back_.append_checks(checks);
  return (!checks.is_empty() && !evaluate_checks(checks, std::nullopt)) ||
         has_changed_outcome(writes_);
}

bool GatewayTransaction::mark_failed_writes() {
  has_reserved_keys_ = is_retriable_;
  const bool is_unchanged = marks_.send_deferred_marks(get_attempt_duration());
  marks_.clear_marks();
  return is_unchanged;
}

std::optional<uint64_t> GatewayTransaction::send_changes() {
  pg_call(check_local_commit);
  if (must_retry_) {
    reserve_conflicting_keys();
    has_conflict_ = is_retriable_;
    return std::nullopt;
  }
  row_locks_.protect_unchecked_reads();
  rolled_back_.append_checks(writes_);
  rolled_back_.append_locks();
  rolled_back_.clear_writes();
  if (!marks_.flush_rolled_back_marks(writes_, get_attempt_duration())) {
    record_conflict();
    has_conflict_ = has_reserved_keys_ = is_retriable_;
    return std::nullopt;
  }
  marks_.append_releases(writes_);
  if (!has_changes()) return 0;
  const bool has_ddl = ddl_.has_changes();
  if (!is_atomic_commit_enabled() && !has_ddl && can_commit_per_row(writes_)) {
    release_tables();
    return commit_per_row(writes_);
  }
  if (has_ddl) {
    std::optional<uint64_t> applied_count;
    try {
      DdlCommit ddl = ddl_.prepare_commit();
      applied_count =
          ddl.decide_in_catalog ? commit_atomically(writes_, std::move(ddl), std::nullopt) : 0;
    } catch (const SqlError& error) {
      if (!is_retriable_ || error.sqlstate != ERRCODE_T_R_SERIALIZATION_FAILURE) throw;
    }
    has_conflict_ = is_retriable_ && !applied_count;
    return applied_count;
  }
  const std::optional<uint64_t> applied_count =
      commit_atomically(writes_, {}, get_attempt_duration(), &returned_row_);
  has_conflict_ = has_reserved_keys_ = is_retriable_ && !applied_count;
  return applied_count;
}

std::optional<uint64_t> GatewayTransaction::try_send_changes() {
  try {
    return send_changes();
  } catch (const SqlError& error) {
    has_conflict_ =
        is_retriable_ && error.sqlstate == ERRCODE_T_R_SERIALIZATION_FAILURE && has_stale_plan();
    if (!has_conflict_) throw;
    record_conflict();
    return std::nullopt;
  }
}

std::optional<uint64_t> GatewayTransaction::commit_statement() {
  if (!writes_.is_empty()) ddl_.protect_locked_reads();
  const bool has_ddl = ddl_.has_changes();
  // Only the rollback of a subtransaction can undo DDL after a conflict.
  if (has_ddl && single_write_ != nullptr) throw make_nested_write_error();
  if (!has_changes()) return 0;
  const uint64_t operation_count = writes_.get_operation_count();
  const CommitScope commit_scope;
  const std::optional<uint64_t> applied_count = try_send_changes();
  writes_.clear_writes();
  row_locks_.clear_locks();
  rolled_back_.clear_writes();
  marks_.clear_marks();
  if (!applied_count) {
    clear_table_reads();
    record_cluster_failure();
    return std::nullopt;
  }
  if (has_ddl) {
    guard_.guard_local_commit();
    ddl_.finish_commit();
  }
  guard_.guard_statement();
  return operation_count - *applied_count;
}

void GatewayTransaction::commit_transaction() {
  if (!has_changes()) {
    if (guard_.is_active()) guard_.guard_local_commit();
    return;
  }
  // PostgreSQL runs these after this callback, when their errors could no longer undo the writes.
  pg_call([] { PreCommit_on_commit_actions(); });
  if (!writes_.is_empty()) ddl_.protect_locked_reads();
  const bool has_ddl = ddl_.has_changes();
  const CommitScope commit_scope;
  if (!try_send_changes()) throw make_conflict_error();
  guard_.guard_local_commit();
  if (has_ddl) ddl_.finish_commit();
}

std::optional<std::vector<RowOutcome>> GatewayTransaction::commit_blind_writes() {
  pg_call([] { PreCommit_on_commit_actions(); });
  const CommitScope commit_scope;
  pg_call(check_local_commit);
  std::optional<std::vector<RowOutcome>> outcomes = commit_reporting_outcomes(writes_);
  writes_.clear_writes();
  if (outcomes) guard_.guard_local_commit();
  return outcomes;
}

void GatewayTransaction::discard_subtransaction(SubTransactionId subtransaction_id) {
  has_deferred_writes_ &= deferring_subtransaction_id_ < subtransaction_id;
  ddl_.discard_subtransaction(subtransaction_id);
  try {
    rolled_back_.add_subtransaction(subtransaction_id);
    marks_.discard_subtransaction(subtransaction_id);
  } catch (...) {
    // A rollback cannot fail, so the commit does.
    must_retry_ = true;
  }
  writes_.discard_subtransaction(subtransaction_id);
  row_locks_.discard_subtransaction(subtransaction_id);
  release_abandoned_keys(subtransaction_id);
}

void GatewayTransaction::end_transaction(bool is_committed) {
  has_deferred_writes_ = false;
  ddl_.discard_subtransaction(TopSubTransactionId);
  writes_.clear_writes();
  row_locks_.clear_locks();
  rolled_back_.clear_writes();
  marks_.record_transaction_end(is_committed);
  // After a procedure's ROLLBACK, its next commit sends the marks.
  if (is_attempt_running_ && !is_committed) {
    marks_.discard_subtransaction(TopSubTransactionId);
  } else {
    marks_.clear_marks();
  }
  release_abandoned_keys(TopSubTransactionId);
  snapshots_ = {};
  is_retriable_ = false;
  must_retry_ &= is_attempt_running_;
  conflicts_.clear_writes();
  if (std::exchange(is_guard_extended_, false) && is_committed) {
    guard_.guard_statement();
  } else {
    guard_.release_guard();
  }
}

void create_gateway_transaction(PendingDdl& ddl) {
  get_process_context().gateway_transaction = new GatewayTransaction(ddl);
}

GatewayTransaction& get_transaction() { return *get_process_context().gateway_transaction; }

}  // namespace nyala
