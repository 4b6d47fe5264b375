// The entry point of the extension, which the postmaster preloads.
#include "gateway/context/settings.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/replay_watchdog.h"
#include "gateway/groups/group_catalog.h"
#include "gateway/hooks/hooks.h"
#include "gateway/monitoring/status_worker.h"
#include "gateway/read/planner/read_planner.h"
#include "gateway/read/statistics_worker.h"
#include "gateway/retention/retention_worker.h"
#include "gateway/shared_client_worker.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {

PG_MODULE_MAGIC;

void _PG_init() {
  if (!process_shared_preload_libraries_in_progress) {
    ereport(ERROR, errmsg("nyala must be loaded through shared_preload_libraries"));
  }
  // Until then, PostgreSQL accepts any setting with its prefix. Loading it during a scan of
  // pg_settings would also free that scan's rows (CVE-2026-120152).
  load_file("$libdir/plpgsql", false);
  nyala::define_group_settings();
  nyala::define_settings();
  nyala::create_registration();
  nyala::create_gateway_transaction(nyala::get_pending_ddl());
  nyala::register_read_nodes();

  nyala::install_process_hooks();
  nyala::install_planner_hooks();
  nyala::install_executor_hooks();
  nyala::install_utility_hook();
  nyala::install_catalog_hooks();
  nyala::install_transaction_callbacks();

  nyala::register_shared_client_worker();
  nyala::register_statistics_worker();
  nyala::register_catalog_worker();
  nyala::register_replay_watchdog();
  nyala::register_status_worker();
  nyala::register_retention_worker();
}

}  // extern "C"
