#include "gateway/write/retry/autocommit.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/write_errors.h"
#include "gateway/write/executor/write_node.h"
#include "gateway/write/planner/function_calls.h"
#include "gateway/write/retry/client_protocol.h"
#include "gateway/write/retry/conflict_errors.h"
#include "gateway/write/retry/replanning.h"
#include "gateway/write/retry/session_state.h"

extern "C" {
#include <commands/tablecmds.h>
#include <commands/trigger.h>
#include <common/pg_prng.h>
#include <executor/spi.h>
#include <executor/tstoreReceiver.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// A statement is attempted this often, even if that takes longer than nyala.commit_timeout.
constexpr int kMinAttemptCount = 8;
/// The first retry has the keys that its conflict reserved, and does not wait.
constexpr int kBackoffMicrosecondsPerRetry = 250;
constexpr int kMaxBackoffMicroseconds = 8000;
/// An error that this many attempts have raised is not the result of a conflict.
constexpr int kMaxFailedAttemptCount = 4;
/// Identifies the mark of mark_side_effects among the dependencies of a plan.
constexpr int kSideEffectsCacheId = -1;

RetryContext& get_retry_context() { return *get_statement_context().retry; }

bool has_side_effects(const PlannedStmt* planned) {
  return planned->invalItems != NIL &&
         llast_node(PlanInvalItem, planned->invalItems)->cacheId == kSideEffectsCacheId;
}

/// True if the client sent `planned`, and the transaction commits as soon as it ends.
bool is_autocommit_statement(const PlannedStmt* planned) {
  const GatewayTransaction& transaction = get_transaction();
  if (IsTransactionBlock() || IsSubTransaction() || IsolationUsesXactSnapshot() ||
      transaction.is_retriable() || transaction.has_changes() || MyProcPort == nullptr ||
      ActivePortal == nullptr || list_length(ActivePortal->stmts) != 1 ||
      linitial(ActivePortal->stmts) != planned) {
    return false;
  }
  // The portal of a holdable cursor runs during the commit of its DECLARE, whose text it has.
  if ((ActivePortal->cursorOptions & CURSOR_OPT_HOLD) != 0) return false;
  if (ActivePortal->sourceText == debug_query_string) return true;
  return is_executed_by_message(planned) && is_sync_next();
}

void run_attempts(const QueryDesc* single_write, absl::FunctionRef<bool()> run_attempt) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point deadline = Clock::now() + get_commit_timeout();
  PG_TRY();
  {
    // It extends the deadline, because an attempt can wait for a locked table without limit.
    Clock::duration max_attempt_duration{};
    for (int retry_count = 0;; ++retry_count) {
      const Clock::time_point start_time = Clock::now();
      get_transaction().begin_attempt(single_write == nullptr ? nullptr
                                                              : single_write->plannedstmt);
      if (run_attempt()) break;
      if (!restore_session_state()) cpp_call([] { throw make_conflict_error(); });
      max_attempt_duration = std::max(max_attempt_duration, Clock::now() - start_time);
      if (retry_count + 1 >= kMinAttemptCount && Clock::now() > deadline + max_attempt_duration) {
        ereport(ERROR, errcode(ERRCODE_LOCK_NOT_AVAILABLE),
                errmsg("concurrent writes changed the statement's rows during %d attempts",
                       retry_count + 1),
                errhint("Write fewer rows per statement, or raise nyala.commit_timeout."));
      }
      const int backoff = Min(retry_count * kBackoffMicrosecondsPerRetry, kMaxBackoffMicroseconds);
      pg_usleep(static_cast<long>(pg_prng_uint64_range(&pg_global_prng_state, 0, backoff)));
      CHECK_FOR_INTERRUPTS();
    }
  }
  PG_FINALLY();
  {
    get_transaction().end_attempts();
  }
  PG_END_TRY();
}

/// Calls `run_attempt` until it returns true. See GatewayTransaction::begin_attempt.
void retry_conflicts(const QueryDesc* single_write, absl::FunctionRef<bool()> run_attempt) {
  run_in_nested_context([&] {
    cpp_call([] { get_mutable_statement_context().retry = std::make_shared<RetryContext>(); });
    save_session_state();
    run_attempts(single_write, run_attempt);
  });
}

/// Runs a new execution of the plan of `query`, and returns its row count. Zero is no `row_limit`.
uint64 run_plan_again(const QueryDesc* query, DestReceiver* destination, uint64 row_limit) {
  QueryDesc* copy = CreateQueryDesc(query->plannedstmt, query->sourceText, query->snapshot, nullptr,
                                    destination, query->params, query->queryEnv, 0);
  ExecutorStart(copy, 0);
  ExecutorRun(copy, ForwardScanDirection, row_limit);
  const uint64 row_count = copy->estate->es_processed;
  ExecutorFinish(copy);
  ExecutorEnd(copy);
  FreeQueryDesc(copy);
  return row_count;
}

/// Commits unless the client could not receive `results`, and clears them after a conflict. Returns
/// the number of buffered operations that changed no row.
std::optional<uint64_t> commit_attempt(Tuplestorestate* results) {
  check_output_conversion(ActivePortal, results);
  const std::optional<uint64_t> skipped_count =
      cpp_call([] { return get_transaction().commit_statement(); });
  if (!skipped_count && results != nullptr) tuplestore_clear(results);
  return skipped_count;
}

void throw_changed_definitions() {
  cpp_call([] {
    throw_concurrent_ddl("The statement cannot be repeated under the changed definitions.");
  });
}

void replace_stale_plan(QueryDesc* query) {
  if (!replan_write(query) || !is_write_node(query->plannedstmt->planTree) ||
      has_side_effects(query->plannedstmt)) {
    throw_changed_definitions();
  }
}

/// Marks the rows of `run_statement` before it reports an error that may depend on them. Without a
/// subtransaction it cannot be repeated, so a row that has changed meanwhile gives 40001.
void run_marking_errors(absl::FunctionRef<void()> run_statement) {
  const MemoryContext caller_memory = CurrentMemoryContext;
  PG_TRY();
  {
    run_statement();
  }
  PG_CATCH();
  {
    if (!get_transaction().get_marks().has_deferred_marks()) PG_RE_THROW();
    ErrorData* error = catch_data_dependent_error(caller_memory);
    cpp_call([&] {
      if (!get_transaction().mark_failed_writes()) throw_conflict_for_error(*error);
    });
    ReThrowError(error);
  }
  PG_END_TRY();
}

void run_single_write(QueryDesc* query, NextStep<ExecutorRunCall> run_next) {
  bool is_first_attempt = true;
  retry_conflicts(query, [&] {
    run_marking_errors([&] {
      if (std::exchange(is_first_attempt, false)) {
        run_next({query, ForwardScanDirection, 0});
      } else {
        query->estate->es_processed = run_plan_again(query, query->dest, 0);
      }
    });
    const std::optional<uint64_t> skipped_count = commit_attempt(ActivePortal->holdStore);
    get_transaction().get_returned_row().store_result(ActivePortal);
    query->estate->es_processed -= skipped_count.value_or(0);
    if (!skipped_count && has_stale_plan()) replace_stale_plan(query);
    return skipped_count.has_value();
  });
}

/// Closes the cursors that the transaction has left open, as its commit does.
void close_open_cursors() {
  foreach_ptr(PortalData, cursor, list_open_cursors()) {
    if (cursor->createSubid != InvalidSubTransactionId) PortalDrop(cursor, false);
  }
}

/// Returns false after a conflict. It may leave the changes to PostgreSQL's commit.
bool commit_function_writes(Tuplestorestate* results) {
  const GatewayTransaction& transaction = get_transaction();
  if (!transaction.has_changes()) return true;
  // These steps of PostgreSQL's commit can fail, and so must precede the cluster's.
  AfterTriggerSetState(makeNode(ConstraintsSetStmt));
  if (get_retry_context().has_declared_holdable_cursor) return true;
  close_open_cursors();
  PreCommit_on_commit_actions();
  return commit_attempt(results).has_value();
}

/// Returns false if `run_statement` raises an error that may stem from concurrent writes of its
/// rows, for which PostgreSQL's locks leave no room. The caller must then roll the attempt back.
bool run_until_conflict(absl::FunctionRef<void()> run_statement) {
  const MemoryContext caller_memory = CurrentMemoryContext;
  volatile bool has_conflict = false;
  PG_TRY();
  {
    run_statement();
  }
  PG_CATCH();
  {
    GatewayTransaction& transaction = get_transaction();
    const bool detects_writes =
        transaction.is_retriable() && transaction.has_changes() &&
        (transaction.must_retry() ||
         ++get_retry_context().failed_attempt_count < kMaxFailedAttemptCount);
    if (!detects_writes && !transaction.get_marks().has_deferred_marks()) PG_RE_THROW();
    ErrorData* error = catch_data_dependent_error(caller_memory);
    has_conflict = cpp_call([&] {
      if (detects_writes &&
          transaction.detect_concurrent_writes(transaction.get_writes().get_operation_count()))
        return true;
      if (transaction.mark_failed_writes()) return false;
      if (!transaction.is_retriable()) throw make_conflict_error();
      return true;
    });
    if (!has_conflict) ReThrowError(error);
    record_conflict();
    record_cluster_failure();
    transaction.require_retry();
  }
  PG_END_TRY();
  return !has_conflict;
}

/// Keeps the effects of `run_attempt` only if it returns true.
bool run_in_subtransaction(absl::FunctionRef<bool()> run_attempt) {
  const MemoryContext caller_memory = CurrentMemoryContext;
  const ResourceOwner caller_resources = CurrentResourceOwner;
  const auto end_subtransaction = [&](bool is_successful) {
    is_successful ? ReleaseCurrentSubTransaction() : RollbackAndReleaseCurrentSubTransaction();
    MemoryContextSwitchTo(caller_memory);
    CurrentResourceOwner = caller_resources;
  };
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(caller_memory);
  volatile bool is_successful = false;
  PG_TRY();
  {
    is_successful = run_attempt();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(caller_memory);
    ErrorData* error = CopyErrorData();
    FlushErrorState();
    end_subtransaction(false);
    ReThrowError(error);
  }
  PG_END_TRY();
  end_subtransaction(is_successful);
  if (!is_successful && has_stale_plan()) {
    // Only nested statements get new plans, so these raise an error if the DDL affects others.
    wait_for_unblocked_ddl();
    cpp_call(check_write_catalog);
  }
  return is_successful;
}

/// Lets the replay of DDL pass that waits for the locks of `query`, which the next attempt may
/// need.
void yield_to_replay(QueryDesc* query) {
  if (!is_blocking_replay() || list_open_cursors() != NIL) return;
  if (!replan_write(query)) throw_changed_definitions();
  query->estate->es_auxmodifytables = NIL;
}

/// `query` itself never runs, because its resources could not be rolled back. No later fetch
/// can follow one with `row_limit`, because the commit closes the portal.
void run_plan_with_side_effects(QueryDesc* query, uint64 row_limit) {
  // ExecutorFinish would run the writes in WITH once more.
  query->estate->es_auxmodifytables = NIL;
  const bool is_streaming = ActivePortal->strategy == PORTAL_ONE_SELECT;
  Tuplestorestate* results = ActivePortal->holdStore;
  DestReceiver* destination = query->dest;
  if (is_streaming) {
    results = tuplestore_begin_heap(false, false, work_mem);
    destination = CreateDestReceiver(DestTuplestore);
    SetTuplestoreDestReceiverParams(destination, results, CurrentMemoryContext, true, nullptr,
                                    nullptr);
  }
  retry_conflicts(nullptr, [&] {
    get_retry_context().has_declared_holdable_cursor = false;
    const bool is_successful = run_in_subtransaction([&] {
      return run_until_conflict([&] {
               query->estate->es_processed = run_plan_again(query, destination, row_limit);
             }) &&
             commit_function_writes(results);
    });
    if (is_successful) return true;
    if (results != nullptr) tuplestore_clear(results);
    yield_to_replay(query);
    return false;
  });
  if (!is_streaming) return;
  send_results(results, query->tupDesc, query->dest);
  destination->rDestroy(destination);
  tuplestore_end(results);
}

/// Ends the transaction and starts another. Returns false after a conflict.
bool commit_as_procedure() {
  const MemoryContext caller_memory = CurrentMemoryContext;
  volatile bool has_conflict = false;
  SPI_connect_ext(SPI_OPT_NONATOMIC);
  get_transaction().extend_commit_guard();
  PG_TRY();
  {
    SPI_commit();
  }
  PG_CATCH();
  {
    has_conflict = get_transaction().has_conflict();
    if (!has_conflict) PG_RE_THROW();
    MemoryContextSwitchTo(caller_memory);
    FlushErrorState();
  }
  PG_END_TRY();
  SPI_finish();
  return !has_conflict;
}

/// Recovers from an error as a procedure's ROLLBACK would, which keeps the active portal.
void restart_transaction() {
  const MemoryContext caller_memory = CurrentMemoryContext;
  ActivePortal->portalSnapshot = nullptr;
  AbortCurrentTransaction();
  StartTransactionCommand();
  MemoryContextSwitchTo(caller_memory);
}

bool can_run_plans(const Node* statement) {
  return IsA(statement, DoStmt) || IsA(statement, CallStmt) || IsA(statement, ExecuteStmt) ||
         IsA(statement, ExplainStmt) || IsA(statement, CreateTableAsStmt);
}

/// Its commit can conflict with DDL on another gateway.
bool is_ddl(Node* statement) {
  return IsA(statement, TruncateStmt) || GetCommandLogLevel(statement) == LOGSTMT_DDL;
}

/// True for COPY of a query that can write, unless a program would receive each attempt's rows.
bool is_copy_of_write(const PlannedStmt* planned, const char* query_string) {
  if (!IsA(planned->utilityStmt, CopyStmt)) return false;
  const CopyStmt* statement = castNode(CopyStmt, planned->utilityStmt);
  if (statement->query == nullptr || statement->is_program) return false;
  if (!IsA(statement->query, SelectStmt)) return true;
  RawStmt* query = makeNode(RawStmt);
  query->stmt = static_cast<Node*>(copyObjectImpl(statement->query));
  List* analyzed = pg_analyze_and_rewrite_fixedparams(query, query_string, nullptr, 0, nullptr);
  return linitial_node(Query, analyzed)->hasModifyingCTE || calls_volatile_user_function(analyzed);
}

}  // namespace

void retry_autocommit_query(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  const PlannedStmt* planned = call.query->plannedstmt;
  if (!(has_side_effects(planned) || is_write_node(planned->planTree)) || ActivePortal == nullptr ||
      !ActivePortal->atStart || !is_autocommit_statement(planned)) {
    return run_next(call);
  }
  has_side_effects(planned) ? run_plan_with_side_effects(call.query, call.row_limit)
                            : run_single_write(call.query, run_next);
}

void retry_autocommit_utility(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  UtilityCall attempt = call;
  attempt.is_read_only_tree = true;
  Node* statement = call.get_statement();
  if (call.context != PROCESS_UTILITY_TOPLEVEL) return run_next(call);
  if (is_copy_of_write(call.planned, call.query_string) && is_autocommit_statement(call.planned)) {
    const auto run_copy = [&] {
      get_retry_context().has_declared_holdable_cursor = false;
      return run_until_conflict([&] { run_next(attempt); }) && commit_function_writes(nullptr);
    };
    return retry_conflicts(
        nullptr, [&] { return hold_copy_output([&] { return run_in_subtransaction(run_copy); }); });
  }
  if (!(can_run_plans(statement) || is_ddl(statement)) || !is_autocommit_statement(call.planned)) {
    return run_next(call);
  }
  // A rollback releases the portal's cached plan.
  attempt.planned = castNode(PlannedStmt, copyObjectImpl(call.planned));
  // The results outlive the snapshot under which values that are stored out of line can be read.
  if (call.destination->mydest == DestTuplestore) {
    SetTuplestoreDestReceiverParams(call.destination, ActivePortal->holdStore,
                                    ActivePortal->holdContext, true, nullptr, nullptr);
  }
  retry_conflicts(nullptr, [&] {
    EnsurePortalSnapshotExists();
    if (run_until_conflict([&] { run_next(attempt); })) {
      // A procedure that has ended a transaction cannot be repeated.
      if (!get_transaction().is_retriable() || !get_transaction().has_changes()) return true;
      check_output_conversion(ActivePortal, ActivePortal->holdStore);
      if (commit_as_procedure()) return true;
    } else {
      const bool was_blocking = is_blocking_replay();
      restart_transaction();
      if (was_blocking) wait_for_running_replay();
    }
    cpp_call(wait_for_visible_ddl);
    if (ActivePortal->holdStore != nullptr) tuplestore_clear(ActivePortal->holdStore);
    return false;
  });
}

// A PlannedStmt has no field for extensions. No invalidation matches this dependency.
void mark_side_effects(PlannedStmt* planned) {
  PlanInvalItem* mark = makeNode(PlanInvalItem);
  mark->cacheId = kSideEffectsCacheId;
  planned->invalItems = lappend(planned->invalItems, mark);
}

}  // namespace nyala
