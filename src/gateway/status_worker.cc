#include "client/master_call.h"
#include "protocol/console_methods.h"
#include "protocol/version_methods.h"

#include "gateway/status_worker.h"

#include <unistd.h>

#include "gateway/backend_client.h"
#include "gateway/data_directory.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/shared_state.h"

extern "C" {
#include <catalog/pg_database_d.h>
#include <executor/spi.h>
#include <postmaster/bgworker.h>
#include <postmaster/postmaster.h>
#include <storage/latch.h>
#include <storage/pmsignal.h>
#include <tcop/tcopprot.h>
#include <utils/snapmgr.h>
#include <utils/wait_classes.h>
}

namespace nyala {
namespace {

constexpr long kReportIntervalMs = 1000;
constexpr Duration kReportTimeout = std::chrono::seconds(3);

/// A statement, a cursor and a transaction all lock the tables that they use until they end. A
/// transaction that began well before its running statement is listed in addition to it.
constexpr char kOpenScansSql[] = R"(
SELECT CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END,
       is_lease, count(DISTINCT pid),
       greatest(0, 1000 * extract(epoch FROM clock_timestamp() - min(start_time)))::bigint
FROM pg_locks JOIN pg_stat_get_activity(NULL) USING (pid)
     JOIN pg_class ON pg_class.oid = relation JOIN pg_am ON pg_am.oid = relam
     JOIN pg_namespace ON pg_namespace.oid = relnamespace,
     LATERAL (VALUES (false, query_start, state = 'active'),
                     (true, xact_start, state <> 'active' OR query_start - xact_start > '1 s')
             ) AS uses (is_lease, start_time, is_listed)
WHERE is_listed AND amname = 'nyala' AND backend_type = 'client backend'
      AND xact_start IS NOT NULL
GROUP BY 1, 2)";

std::string get_gateway_address() {
  std::string host = ListenAddresses;
  if (host == "*" || host == "0.0.0.0" || host == "::") {
    char name[HOST_NAME_MAX + 1] = {};
    gethostname(name, HOST_NAME_MAX);
    host = name;
  }
  return fmt::format("{}:{}", host, PostPortNumber);
}

void add_open_scans(pb::ReportGatewayRequest& request) {
  pg_call([] {
    PushActiveSnapshot(GetTransactionSnapshot());
    SPI_connect();
    SPI_execute(kOpenScansSql, true, 0);
  });
  for (uint64_t row_index = 0; row_index < SPI_processed; ++row_index) {
    const auto get_text = [&](int column_number) -> std::string {
      return pg_call([&] {
        return SPI_getvalue(SPI_tuptable->vals[row_index], SPI_tuptable->tupdesc, column_number);
      });
    };
    pb::OpenScans& scans = *request.add_open_scans();
    scans.set_table_name(get_text(1));
    scans.set_is_lease(get_text(2) == "t");
    scans.set_count(std::stoul(get_text(3)));
    scans.set_max_age_ms(std::stoull(get_text(4)));
  }
  pg_call([] {
    SPI_finish();
    PopActiveSnapshot();
  });
}

void wait_for_interval() {
  pg_call([] {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kReportIntervalMs,
              PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  });
}

/// Returns false if the postmaster has not handled the signal of the previous call. It then accepts
/// no connection either.
bool probe_postmaster() {
  // The postmaster only rereads the list of workers. CheckPostmasterSignal clears the flag.
  const bool is_pending = CheckPostmasterSignal(PMSIGNAL_BACKGROUND_WORKER_CHANGE);
  SendPostmasterSignal(PMSIGNAL_BACKGROUND_WORKER_CHANGE);
  return !is_pending;
}

void refresh_master_addresses() {
  const Result<pb::ListMastersResponse> masters = call_master(
      get_backend_client(), kListMastersMethod, pb::ListMastersRequest(), kReportTimeout);
  if (masters) publish_master_addresses({masters->addresses().begin(), masters->addresses().end()});
}

[[noreturn]] void run_status_worker() {
  pb::ReportGatewayRequest request;
  request.set_address(get_gateway_address());
  *request.mutable_version() = describe_program(get_build_version());
  // The catalog worker renames the database at its start, and a gateway serves nobody before that.
  while (access(gateway_files::kReadyMarker, F_OK) != 0) wait_for_interval();
  pg_call([] {
    connect_background_worker(PostgresDbOid);
    SetConfigOption("default_transaction_isolation", "read committed", PGC_SUSET, PGC_S_OVERRIDE);
    SetConfigOption("search_path", "pg_catalog", PGC_SUSET, PGC_S_OVERRIDE);
  });
  for (;; wait_for_interval()) {
    refresh_master_addresses();
    if (!probe_postmaster() || !get_shared_state().is_serving) continue;
    request.clear_open_scans();
    run_transaction([&] { add_open_scans(request); });
    // The masters show a gateway whose reports fail as down.
    std::ignore = call_master(get_backend_client(), kReportGatewayMethod, request, kReportTimeout);
  }
}

}  // namespace

void register_status_worker() {
  register_background_worker("nyala status worker", "nyala_run_status_worker", 1);
}

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_status_worker(Datum) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  nyala::cpp_call(nyala::run_status_worker);
}
