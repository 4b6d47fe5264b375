#include "gateway/write/retry/replanning.h"

#include <chrono>
#include <utility>

#include "gateway/catalog/visible_ddl.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "gateway/write/retry/session_state.h"

extern "C" {
#include <commands/prepare.h>
#include <storage/lock.h>
#include <storage/proc.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

using Clock = std::chrono::steady_clock;

/// Other sessions can block a replay for as long.
constexpr auto kMaxReplayWait = std::chrono::seconds(3);
constexpr long kPollMicroseconds = 1000;

/// The portal owns the locks of the execution, and the transaction those of parser and planner.
void release_statement_locks(const PlannedStmt* planned) {
  LockReleaseCurrentOwner(nullptr, 0);
  const ResourceOwner portal_resources =
      std::exchange(CurrentResourceOwner, TopTransactionResourceOwner);
  foreach_oid(relation_id, planned->relationOids) {
    LOCKTAG tag;
    SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_id);
    for (const LOCKMODE mode : {AccessShareLock, RowExclusiveLock}) {
      while (LockHeldByMe(&tag, mode, false) && LockRelease(&tag, mode, false)) {
      }
    }
  }
  CurrentResourceOwner = portal_resources;
}

/// A prepared statement may have been parsed under other settings than the current ones.
RawStmt* parse_portal_statement() {
  const char* name = ActivePortal->prepStmtName;
  const PreparedStatement* prepared =
      name == nullptr ? nullptr : FetchPreparedStatement(name, false);
  if (prepared != nullptr &&
      strcmp(prepared->plansource->query_string, ActivePortal->sourceText) == 0) {
    return copyObject(prepared->plansource->raw_parse_tree);
  }
  return llast_node(RawStmt, pg_parse_query(ActivePortal->sourceText));
}

List* plan_portal_statement(ParamListInfo parameters) {
  const int parameter_count = parameters == nullptr ? 0 : parameters->numParams;
  Oid* parameter_types = palloc_array(Oid, parameter_count);
  for (int index = 0; index < parameter_count; ++index) {
    parameter_types[index] = parameters->params[index].ptype;
  }
  const char* text = ActivePortal->sourceText;
  List* queries = pg_analyze_and_rewrite_fixedparams(parse_portal_statement(), text,
                                                     parameter_types, parameter_count, nullptr);
  return pg_plan_queries(queries, text, 0, parameters);
}

}  // namespace

bool is_blocking_replay() {
  return get_shared_state().replay_start_time.load() != Clock::time_point() &&
         is_blocking_catalog_worker();
}

void wait_for_running_replay() {
  const Clock::time_point start_time = get_shared_state().replay_start_time;
  const Clock::time_point deadline = Clock::now() + kMaxReplayWait;
  while (start_time != Clock::time_point() &&
         get_shared_state().replay_start_time.load() == start_time && Clock::now() < deadline &&
         !is_blocking_catalog_worker()) {
    pg_usleep(kPollMicroseconds);
    CHECK_FOR_INTERRUPTS();
  }
}

// The replay waits for the virtual transaction ID of each earlier user of its tables, so that is
// unlocked meanwhile. An abort does not need the lock.
void wait_for_unblocked_ddl(bool was_blocking) {
  VirtualXactLockTableCleanup();
  cpp_call(wait_for_visible_ddl);
  if (was_blocking) wait_for_running_replay();
  VirtualXactLockTableInsert({MyProc->vxid.procNumber, MyProc->vxid.lxid});
  AcceptInvalidationMessages();
}

bool replan_write(QueryDesc* query) {
  // Another portal may depend on the same locks.
  if (list_open_cursors() != NIL) return false;
  // The portal of a SELECT shares the executor's descriptor.
  if (ActivePortal->tupDesc != nullptr && ActivePortal->tupDesc == query->tupDesc) {
    const MemoryContext caller_memory = MemoryContextSwitchTo(ActivePortal->portalContext);
    ActivePortal->tupDesc = CreateTupleDescCopy(query->tupDesc);
    MemoryContextSwitchTo(caller_memory);
  }
  ExecutorFinish(query);
  ExecutorEnd(query);
  const bool was_blocking = is_blocking_replay();
  release_statement_locks(query->plannedstmt);
  clear_write_uses();
  wait_for_unblocked_ddl(was_blocking);
  const List* plans = plan_portal_statement(query->params);
  if (list_length(plans) != 1) return false;
  query->plannedstmt = linitial_node(PlannedStmt, plans);
  ExecutorStart(query, 0);
  return ActivePortal->tupDesc == nullptr || equalRowTypes(ActivePortal->tupDesc, query->tupDesc);
}

}  // namespace nyala
