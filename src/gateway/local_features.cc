#include "gateway/local_features.h"

#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/shared_state.h"

extern "C" {
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// The rest is for the notifications of transactions that are already committing.
constexpr double kMaxNotificationQueueUsage = 0.5;

void require_primary_gateway(const char* feature) {
  if (get_registration().is_primary) return;
  if (get_settings().is_primary_gateway) {
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg("%s is not available until the previous primary gateway is fenced", feature),
            errhint("Retry. Every tablet needs a majority of its replicas for that."));
  }
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("%s is supported only on the primary gateway", feature),
          errdetail("Its state is local to one gateway."),
          errhint("Connect to the gateway whose nyala.is_primary_gateway is on: the first of a "
                  "local cluster, or the one that was started with --primary."));
}

void allow_notification(const char* feature) {
  require_primary_gateway(feature);
  get_transaction_context().may_have_notified = true;
}

}  // namespace

// Releasing advisory locks and UNLISTEN work everywhere, because connection pools reset with them.
void check_local_function(Oid function_id) {
  switch (function_id) {
    case F_PG_NOTIFY:
      return allow_notification("pg_notify");
    case F_PG_ADVISORY_LOCK_INT4_INT4:
    case F_PG_ADVISORY_LOCK_INT8:
    case F_PG_ADVISORY_LOCK_SHARED_INT4_INT4:
    case F_PG_ADVISORY_LOCK_SHARED_INT8:
    case F_PG_ADVISORY_XACT_LOCK_INT4_INT4:
    case F_PG_ADVISORY_XACT_LOCK_INT8:
    case F_PG_ADVISORY_XACT_LOCK_SHARED_INT4_INT4:
    case F_PG_ADVISORY_XACT_LOCK_SHARED_INT8:
    case F_PG_CURRENT_XACT_ID:
    case F_PG_TRY_ADVISORY_LOCK_INT4_INT4:
    case F_PG_TRY_ADVISORY_LOCK_INT8:
    case F_PG_TRY_ADVISORY_LOCK_SHARED_INT4_INT4:
    case F_PG_TRY_ADVISORY_LOCK_SHARED_INT8:
    case F_PG_TRY_ADVISORY_XACT_LOCK_INT4_INT4:
    case F_PG_TRY_ADVISORY_XACT_LOCK_INT8:
    case F_PG_TRY_ADVISORY_XACT_LOCK_SHARED_INT4_INT4:
    case F_PG_TRY_ADVISORY_XACT_LOCK_SHARED_INT8:
    case F_TXID_CURRENT:
      return require_primary_gateway(get_func_name(function_id));
    case F_PG_CURRENT_SNAPSHOT:
    case F_PG_CURRENT_XACT_ID_IF_ASSIGNED:
    case F_PG_IMPORT_SYSTEM_COLLATIONS:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA_BOOL:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT_BOOL:
    case F_PG_NEXTOID:
    case F_PG_REPLICATION_ORIGIN_CREATE:
    case F_PG_XACT_STATUS:
    case F_TXID_CURRENT_IF_ASSIGNED:
    case F_TXID_CURRENT_SNAPSHOT:
    case F_TXID_STATUS:
      ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
              errmsg("%s is not supported by Nyala", get_func_name(function_id)),
              errdetail("It concerns the storage of one gateway, which holds no Nyala table."));
    default:
      return;
  }
}

void check_notification_statement(const UtilityCall& call) {
  if (IsA(call.get_statement(), ListenStmt)) require_primary_gateway("LISTEN");
  if (IsA(call.get_statement(), NotifyStmt)) allow_notification("NOTIFY");
}

void check_notification_queue() {
  if (!get_transaction_context().may_have_notified) return;
  const double usage = DatumGetFloat8(OidFunctionCall0(F_PG_NOTIFICATION_QUEUE_USAGE));
  if (usage < kMaxNotificationQueueUsage) return;
  ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
          errmsg("too many notifications in the NOTIFY queue"),
          errdetail("The queue is %.0f%% full. The limit for a transaction that changes Nyala "
                    "tables is %.0f%%.",
                    100 * usage, 100 * kMaxNotificationQueueUsage),
          errhint("End the open transactions of sessions that listen."));
}

}  // namespace nyala
