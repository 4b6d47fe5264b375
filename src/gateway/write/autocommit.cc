#include "gateway/write/autocommit.h"

#include <absl/functional/function_ref.h>

#include <chrono>
#include <utility>

#include "gateway/error_bridge.h"
#include "gateway/local_features.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/client_protocol.h"
#include "gateway/write/held_output.h"
#include "gateway/write/statement_restart.h"
#include "gateway/write/write_node.h"

extern "C" {
#include <commands/tablecmds.h>
#include <commands/trigger.h>
#include <common/pg_prng.h>
#include <executor/spi.h>
#include <executor/tstoreReceiver.h>
#include <storage/proc.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <tcop/utility.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// A statement is attempted this often, even if that takes longer than nyala.commit_timeout.
constexpr int kMinAttemptCount = 8;
/// The first retry has the keys that its conflict reserved, and does not wait.
constexpr int kBackoffMicrosecondsPerRetry = 250;
constexpr int kMaxBackoffMicroseconds = 8000;
/// Identifies the mark of mark_side_effects among the dependencies of a plan.
constexpr int kSideEffectsCacheId = -1;

ExecutorRun_hook_type next_run_hook = nullptr;
ProcessUtility_hook_type next_utility_hook = nullptr;
/// PostgreSQL evaluates such a cursor during its own commit, where it can fail or write.
bool has_declared_holdable_cursor = false;
/// True during retry_after_ddl.
bool is_restartable = false;

bool has_side_effects(const PlannedStmt* planned) {
  return planned->invalItems != NIL &&
         llast_node(PlanInvalItem, planned->invalItems)->cacheId == kSideEffectsCacheId;
}

/// The portal of a simple query has the message's own text, and that of Execute a copy.
bool is_simple_query() { return ActivePortal->sourceText == debug_query_string; }

/// True if the client sent `planned`, and nothing precedes it in its transaction.
bool is_first_statement(const PlannedStmt* planned) {
  return !is_restartable && !IsTransactionBlock() && !IsSubTransaction() &&
         !IsolationUsesXactSnapshot() && !get_transaction().has_changes() &&
         MyProcPort != nullptr && ActivePortal != nullptr &&
         list_length(ActivePortal->stmts) == 1 && linitial(ActivePortal->stmts) == planned &&
         debug_query_string != nullptr &&
         (is_simple_query() || strcmp(ActivePortal->sourceText, debug_query_string) == 0);
}

/// True if the transaction commits as soon as its first statement ends.
bool is_commit_next() { return is_simple_query() || is_sync_next(); }

/// Calls `run_attempt` until it returns null instead of the cause of its failure.
void retry_attempts(absl::FunctionRef<const char*()> run_attempt) {
  const auto deadline = std::chrono::steady_clock::now() + get_commit_timeout();
  const LocalTransactionId first_transaction_id = MyProc->vxid.lxid;
  for (int retry_count = 0; const char* cause = run_attempt(); ++retry_count) {
    if (has_changed_session_since(first_transaction_id)) {
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("%s", cause),
              errdetail("A statement that uses a session-level advisory lock, PREPARE or "
                        "DEALLOCATE is not retried."));
    }
    if (retry_count + 1 >= kMinAttemptCount && std::chrono::steady_clock::now() > deadline) {
      ereport(ERROR, errcode(ERRCODE_LOCK_NOT_AVAILABLE),
              errmsg("%s during %d attempts", cause, retry_count + 1),
              errhint("Write fewer rows per statement, or raise nyala.commit_timeout."));
    }
    const int backoff = Min(retry_count * kBackoffMicrosecondsPerRetry, kMaxBackoffMicroseconds);
    pg_usleep(static_cast<long>(pg_prng_uint64_range(&pg_global_prng_state, 0, backoff)));
  }
}

/// Calls `run_attempt` until it returns true. See GatewayTransaction::begin_attempt.
void retry_conflicts(const PlannedStmt* sole_write, absl::FunctionRef<bool()> run_attempt) {
  GatewayTransaction& transaction = get_transaction();
  PG_TRY();
  {
    retry_attempts([&]() -> const char* {
      CHECK_FOR_INTERRUPTS();
      transaction.begin_attempt(sole_write);
      return run_attempt() ? nullptr : "concurrent writes changed the statement's rows";
    });
  }
  PG_FINALLY();
  {
    transaction.end_attempts();
  }
  PG_END_TRY();
}

/// Calls `run_statement` until no concurrent DDL makes it fail. Its argument is true if the
/// statement has to be restarted first.
void retry_after_ddl(DestReceiver* destination, absl::FunctionRef<void(bool)> run_statement) {
  is_restartable = true;
  begin_holding_output();
  PG_TRY();
  {
    int attempt_count = 0;
    retry_attempts([&] {
      ++attempt_count;
      return run_or_roll_back(destination, [&] {
        CHECK_FOR_INTERRUPTS();
        run_statement(attempt_count > 1);
      });
    });
    // This ends PostgreSQL's loop over the original list, which the rollback may have freed.
    if (attempt_count > 1) ActivePortal->stmts = NIL;
  }
  PG_FINALLY();
  {
    is_restartable = false;
    end_holding_output();
  }
  PG_END_TRY();
}

/// Runs a new execution of the plan of `query`, and returns its row count. Zero is no `row_limit`.
uint64 run_plan_again(const QueryDesc* query, DestReceiver* destination, uint64 row_limit) {
  QueryDesc* copy =
      CreateQueryDesc(query->plannedstmt, query->sourceText, query->snapshot, InvalidSnapshot,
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
  const std::optional<uint64_t> skipped_count = cpp_call([] {
    return get_transaction().commit_statement().transform([](const SkippedWrites& skipped) {
      pg_call([&] { remove_results(ActivePortal, skipped.result_indexes); });
      return skipped.operation_count;
    });
  });
  if (!skipped_count && results != nullptr) tuplestore_clear(results);
  return skipped_count;
}

void run_sole_write(QueryDesc* query) {
  bool is_first_attempt = true;
  retry_conflicts(query->plannedstmt, [&] {
    if (std::exchange(is_first_attempt, false)) {
      next_run_hook(query, ForwardScanDirection, 0);
    } else {
      query->estate->es_processed = run_plan_again(query, query->dest, 0);
    }
    const std::optional<uint64_t> skipped_count = commit_attempt(ActivePortal->holdStore);
    query->estate->es_processed -= skipped_count.value_or(0);
    return skipped_count.has_value();
  });
}

/// Returns false after a conflict. It may leave the changes to PostgreSQL's commit.
bool commit_function_writes(Tuplestorestate* results) {
  if (!get_transaction().has_changes()) return true;
  // These steps of PostgreSQL's commit can fail, and so must precede the cluster's.
  AfterTriggerSetState(makeNode(ConstraintsSetStmt));
  if (has_declared_holdable_cursor) return true;
  PreCommit_on_commit_actions();
  return commit_attempt(results).has_value();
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
  return is_successful;
}

/// `query` itself never runs, because its resources could not be rolled back. No later fetch
/// can follow one with `row_limit`, because the commit closes the portal.
void run_plan_with_side_effects(QueryDesc* query, uint64 row_limit) {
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
    has_declared_holdable_cursor = false;
    return run_in_subtransaction([&] {
      query->estate->es_processed = run_plan_again(query, destination, row_limit);
      return commit_function_writes(results);
    });
  });
  if (!is_streaming) return;
  send_results(results, query->tupDesc, query->dest);
  destination->rDestroy(destination);
  tuplestore_end(results);
}

bool can_commit_early(const PlannedStmt* planned) {
  // ExecutorFinish would run the writes in WITH a second time.
  return (has_side_effects(planned) || is_write_node(planned->planTree)) &&
         !planned->hasModifyingCTE;
}

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_limit) {
  if (!is_first_statement(query->plannedstmt) || !ActivePortal->atStart) {
    return next_run_hook(query, direction, row_limit);
  }
  const bool is_autocommit = can_commit_early(query->plannedstmt) && is_commit_next();
  retry_after_ddl(query->dest, [&](bool needs_restart) {
    if (needs_restart) restart_executor(query);
    if (!is_autocommit || !can_commit_early(query->plannedstmt)) {
      next_run_hook(query, direction, row_limit);
    } else if (has_side_effects(query->plannedstmt)) {
      run_plan_with_side_effects(query, row_limit);
    } else {
      run_sole_write(query);
    }
  });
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

void run_as_procedure(absl::FunctionRef<void()> run_statement) {
  retry_conflicts(nullptr, [&] {
    EnsurePortalSnapshotExists();
    run_statement();
    // A procedure that has ended a transaction cannot be repeated.
    if (!get_transaction().is_retriable() || !get_transaction().has_changes()) return true;
    check_output_conversion(ActivePortal, ActivePortal->holdStore);
    if (commit_as_procedure()) return true;
    if (ActivePortal->holdStore != nullptr) tuplestore_clear(ActivePortal->holdStore);
    return false;
  });
}

bool can_run_plans(const Node* statement) {
  return IsA(statement, DoStmt) || IsA(statement, CallStmt) || IsA(statement, ExecuteStmt) ||
         IsA(statement, ExplainStmt) || IsA(statement, CreateTableAsStmt) ||
         (IsA(statement, CopyStmt) && !reinterpret_cast<const CopyStmt*>(statement)->is_from);
}

/// Its commit can conflict with DDL on another gateway.
bool is_ddl(Node* statement) {
  return IsA(statement, TruncateStmt) || GetCommandLogLevel(statement) == LOGSTMT_DDL;
}

void process_utility(PlannedStmt* planned, const char* query_string, bool is_read_only_tree,
                     ProcessUtilityContext context, ParamListInfo parameters,
                     QueryEnvironment* environment, DestReceiver* destination,
                     QueryCompletion* completion) {
  const auto run_statement = [&](bool is_read_only) {
    next_utility_hook(planned, query_string, is_read_only, context, parameters, environment,
                      destination, completion);
  };
  Node* statement = planned->utilityStmt;
  has_declared_holdable_cursor |=
      IsA(statement, DeclareCursorStmt) &&
      (castNode(DeclareCursorStmt, statement)->options & CURSOR_OPT_HOLD) != 0;
  if (context != PROCESS_UTILITY_TOPLEVEL || !(can_run_plans(statement) || is_ddl(statement)) ||
      !is_first_statement(planned)) {
    return run_statement(is_read_only_tree);
  }
  // The results of COPY are not stored, so only a restart can discard them.
  const bool is_autocommit = !IsA(statement, CopyStmt) && is_commit_next();
  retry_after_ddl(destination, [&](bool needs_restart) {
    // A rollback releases the portal's cached plan.
    planned = needs_restart ? restart_utility() : copyObject(planned);
    is_autocommit ? run_as_procedure([&] { run_statement(true); }) : run_statement(false);
  });
}

}  // namespace

void install_autocommit_hooks() {
  next_run_hook = std::exchange(ExecutorRun_hook, run_executor);
  if (next_run_hook == nullptr) next_run_hook = standard_ExecutorRun;
  next_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
  if (next_utility_hook == nullptr) next_utility_hook = standard_ProcessUtility;
}

// A PlannedStmt has no field for extensions. No invalidation matches this dependency.
void mark_side_effects(PlannedStmt* planned) {
  PlanInvalItem* mark = makeNode(PlanInvalItem);
  mark->cacheId = kSideEffectsCacheId;
  planned->invalItems = lappend(planned->invalItems, mark);
}

}  // namespace nyala
