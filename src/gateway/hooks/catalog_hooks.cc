// The hooks that report uses, changes and invalidations of catalog objects.
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/catalog/enum_values.h"
#include "gateway/catalog/function_privileges.h"
#include "gateway/catalog/history/catalog_facts.h"
#include "gateway/catalog/internal_objects.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/changes/policy_clock.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/user_code.h"
#include "gateway/ddl/statement/ddl_statement.h"
#include "gateway/ddl/statement/dependent_rules.h"
#include "gateway/groups/session_group.h"
#include "gateway/hooks/hooks.h"
#include "gateway/local_features.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/postgres/query_repairs.h"
#include "gateway/postgres/sql_function_results.h"
#include "gateway/postgres/unsafe_expressions.h"
#include "gateway/sequence/sequence_values.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/retry/client_protocol.h"
#include "gateway/write/retry/session_locks.h"

extern "C" {
#include <catalog/objectaccess.h>
#include <catalog/pg_policy_d.h>
#include <catalog/pg_proc_d.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

/// A FunctionCall message reaches no other hook.
void admit_function_call_message() {
  if (!begin_function_call_record()) return;
  refresh_session_group();
  admit_statement();
}

void dispatch_function_execution(Oid function_id) {
  // Before the next step processes invalidations.
  record_function_use(function_id);
  // The catalog is confirmed after its wait.
  admit_function_call_message();
  // No check may reject the function because of a stale catalog.
  confirm_function_call_message(function_id);
  check_replayed_function(function_id);
  check_local_function(function_id);
  check_unsafe_function(function_id);
  check_replaced_function(function_id);
  check_snapshot_function(function_id);
  check_policy_clock(function_id);
  // Only for a function that will run.
  save_session_locks(function_id);
}

void dispatch_object_access(ObjectAccessType access, Oid class_id, Oid object_id, int column_number,
                            void* argument) {
  previous_hook<object_access_hook>(access, class_id, object_id, column_number, argument);
  if (access == OAT_FUNCTION_EXECUTE) return dispatch_function_execution(object_id);
  // These steps are independent.
  reject_internal_object_change(access, class_id, object_id);
  if (access == OAT_POST_CREATE && class_id == ProcedureRelationId) {
    // A log can have functions from before this check.
    if (!is_catalog_worker()) check_output_parameters(object_id);
    wrap_stored_function_results(object_id);
  }
  if ((access == OAT_POST_CREATE || access == OAT_POST_ALTER) && class_id == PolicyRelationId)
    repair_stored_policy(object_id);
  report_object_change(access, class_id, object_id);
  check_object_change(access, class_id, object_id, column_number, argument);
}

bool dispatch_function_filter(Oid function_id) {
  // The only hook that sees inlining. It misses functions with SECURITY DEFINER or SET.
  record_function_use(function_id);
  check_snapshot_function(function_id);
  return previous_hook<needs_fmgr_hook>(function_id) || needs_function_scope(function_id) ||
         is_suppressed_function(function_id) || may_need_query_repair(function_id) ||
         may_need_policy_clock(function_id);
}

void dispatch_function_event(FmgrHookEventType event, FmgrInfo* function, Datum* state) {
  previous_hook<fmgr_hook>(event, function, state);
  if (event != FHET_START) return leave_nested_context();
  enter_nested_context();
  set_function_scope();
  suppress_function_call(function);
}

/// The steps of these two concern different caches.
void dispatch_catalog_invalidation(Datum, int cache_id, uint32 hash_value) {
  record_invalidation(cache_id, hash_value);
  invalidate_function_privileges(cache_id);
  invalidate_enum_values(cache_id);
}

void dispatch_relation_invalidation(Datum, Oid relation_id) {
  invalidate_relation_table(relation_id);
  invalidate_sequence_label(relation_id);
  record_invalidated_relation(relation_id);
}

}  // namespace

void install_catalog_hooks() {
  install_hook<object_access_hook>(dispatch_object_access);
  install_hook<needs_fmgr_hook>(dispatch_function_filter);
  install_hook<fmgr_hook>(dispatch_function_event);
  for (const int cache_id : {AUTHMEMMEMROLE, AUTHOID, ENUMOID, NAMESPACEOID, PROCOID, TYPEOID}) {
    CacheRegisterSyscacheCallback(cache_id, dispatch_catalog_invalidation, 0);
  }
  CacheRegisterRelcacheCallback(dispatch_relation_invalidation, 0);
}

}  // namespace nyala
