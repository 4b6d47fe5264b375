// The entry point of the extension, which the postmaster preloads.
#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/function_privileges.h"
#include "gateway/connection_limit.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/replay_conflict.h"
#include "gateway/ddl/replay/replay_watchdog.h"
#include "gateway/ddl/statement/range_parameters.h"
#include "gateway/ddl/statement/utility_hook.h"
#include "gateway/local_features.h"
#include "gateway/postgres/sql_function_results.h"
#include "gateway/read/hooks.h"
#include "gateway/shared_state.h"
#include "gateway/status_worker.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/planner/planner_hook.h"
#include "gateway/write/retry/autocommit.h"

extern "C" {

PG_MODULE_MAGIC;

void _PG_init() {
  if (!process_shared_preload_libraries_in_progress) {
    ereport(ERROR, errmsg("nyala must be loaded through shared_preload_libraries"));
  }
  nyala::define_client_settings();
  nyala::cpp_call(nyala::preload_client_libraries);
  nyala::define_commit_settings();
  nyala::install_shared_state_hooks();
  nyala::install_local_feature_checks();
  nyala::install_sql_function_hooks();
  nyala::install_range_parameter_hook();
  nyala::install_read_hooks();
  nyala::install_planner_hook();
  nyala::install_function_privilege_checks();
  nyala::install_utility_hooks();
  nyala::install_transaction_callbacks(nyala::get_pending_ddl());
  nyala::register_catalog_worker();
  nyala::install_catalog_check_hooks();
  nyala::install_connection_limit_hook();
  nyala::install_autocommit_hooks();
  nyala::install_replay_conflict_hooks();
  nyala::register_replay_watchdog();
  nyala::register_status_worker();
  MarkGUCPrefixReserved("nyala");
}

}  // extern "C"
