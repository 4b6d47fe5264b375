#include "client/master_call.h"
#include "gateway/monitoring/gateway_metrics.h"
#include "gateway/monitoring/history_reporter.h"
#include "gateway/monitoring/session_activity.h"
#include "protocol/console_methods.h"
#include "protocol/master_discovery_methods.h"
#include "protocol/version_methods.h"

#include "gateway/monitoring/status_worker.h"

#include <unistd.h>

#include <fstream>

#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_check.h"
#include "gateway/data_directory.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/drain.h"
#include "gateway/groups/group_slots.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/shared_state.h"

extern "C" {
#include <catalog/pg_database_d.h>
#include <postmaster/bgworker.h>
#include <postmaster/postmaster.h>
#include <storage/latch.h>
#include <storage/pmsignal.h>
#include <tcop/tcopprot.h>
#include <utils/wait_classes.h>
}

namespace nyala {
namespace {

constexpr long kReportIntervalMs = 1000;
constexpr Duration kReportTimeout = std::chrono::seconds(3);
/// A master that does not respond delays each report by this much.
constexpr Duration kHistoryTimeout = std::chrono::milliseconds(100);

std::string get_gateway_address() {
  std::string host = ListenAddresses;
  if (host == "*" || host == "0.0.0.0" || host == "::") {
    char name[HOST_NAME_MAX + 1] = {};
    gethostname(name, HOST_NAME_MAX);
    host = name;
  }
  return fmt::format("{}:{}", host, PostPortNumber);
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

/// Returns nullptr if there is none.
const char* find_health_problem(bool is_draining) {
  if (!probe_postmaster()) return "degraded: the postmaster does not respond";
  if (!get_shared_state().is_serving) return "degraded: the catalog is not current";
  // The check must not delay the end of a drain.
  bool is_confirmed = is_draining;
  if (!is_draining) run_transaction([&] { is_confirmed = can_confirm_catalog(kReportTimeout); });
  return is_confirmed ? nullptr : "degraded: the gateway cannot show that it has applied all DDL";
}

void report_status(const pb::ReportGatewayRequest& request) {
  // The masters show a gateway whose reports fail as down.
  const auto response =
      call_master(get_backend_client(), kReportGatewayMethod, request, kReportTimeout);
  apply_group_quotas(response ? &*response : nullptr);
  if (!response) return;
  for (const std::string& id : response->cancelled_ids())
    run_transaction([&] { cancel_local_statement(id); });
}

void start_http_endpoint(GatewayMetrics& metrics) {
  if (const Result<void> started = metrics.start_endpoint(); !started) {
    // Only the first failure, which `nyala gateway start` reports, stops the gateway.
    if (access(gateway_files::kHttpMarker, F_OK) != 0) stop_postmaster();
    pg_call([&] { ereport(FATAL, errmsg("%s", started.error().message.c_str())); });
  }
  const std::ofstream marker(gateway_files::kHttpMarker);
}

[[noreturn]] void run_status_worker() {
  GatewayMetrics metrics;
  start_http_endpoint(metrics);
  // The catalog worker renames the database at its start, and a gateway serves nobody before that.
  while (access(gateway_files::kReadyMarker, F_OK) != 0) wait_for_interval();
  pg_call([] {
    connect_background_worker(PostgresDbOid);
    SetConfigOption("default_transaction_isolation", "read committed", PGC_SUSET, PGC_S_OVERRIDE);
    SetConfigOption("search_path", "pg_catalog", PGC_SUSET, PGC_S_OVERRIDE);
  });
  HistoryReporter history(get_gateway_address());
  for (;; wait_for_interval()) {
    const bool is_draining = update_drain_state();
    const char* problem = find_health_problem(is_draining);
    metrics.set_health_problem(is_draining ? "draining" : problem);
    pb::ReportGatewayRequest request;
    request.set_address(get_gateway_address());
    request.set_reader_id(get_shared_state().reader_id);
    request.set_skipped_ddl_position(get_unreviewed_ddl_position());
    *request.mutable_version() = describe_program(get_build_version());
    SessionLoad counts;
    run_transaction([&] {
      counts = measure_session_load();
      metrics.add_group_statements(history.collect_statements());
      add_resource_groups(request);
      if (problem != nullptr || counts.busy_session_count == 0) return;
      add_open_scans(request);
      add_running_statements(request);
    });
    history.publish_rows(kHistoryTimeout);
    if (is_draining && counts.busy_session_count == 0) stop_postmaster();
    const std::vector<pb::Metric> summary =
        metrics.update_metrics(counts.session_count, counts.running_statement_count);
    request.mutable_metrics()->Add(summary.begin(), summary.end());
    refresh_master_addresses();
    problem == nullptr ? report_status(request) : apply_group_quotas(nullptr);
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
