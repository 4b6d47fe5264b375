#include "client/master_call.h"

#include "gateway/ddl/replay/catalog_worker.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <sstream>

#include "gateway/backend_client.h"
#include "gateway/catalog/internal_objects.h"
#include "gateway/catalog/relation_size.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/data_directory.h"
#include "gateway/ddl/checkpoint/checkpointer.h"
#include "gateway/ddl/remote_locks.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/ddl/replay/log_follower.h"
#include "gateway/ddl/replay/machine_locales.h"
#include "gateway/ddl/replay/redundant_entries.h"
#include "gateway/ddl/statement/sql_objects.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/monitoring/statement_functions.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/primary_claim.h"
#include "gateway/read/snapshot_statements.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_read_methods.h"

extern "C" {
#include <catalog/pg_database_d.h>
#include <commands/defrem.h>
#include <postmaster/bgworker.h>
#include <storage/ipc.h>
#include <storage/pmsignal.h>
#include <tcop/tcopprot.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval = 1s;
constexpr auto kMasterTimeout = 3s;
constexpr auto kRouteRefreshInterval = 5s;
constexpr size_t kMaxRouteRefreshesPerPoll = 16;
constexpr auto kMaxRouteRefreshTimePerPoll = 200ms;

/// {0} is the library, {1} the database, {2} the superuser's password.
constexpr char kBootstrapSql[] = R"(
CREATE SCHEMA nyala;
GRANT USAGE ON SCHEMA nyala TO PUBLIC;
CREATE FUNCTION nyala.get_table_access_method(internal) RETURNS table_am_handler
  LANGUAGE c AS {0}, 'nyala_get_table_access_method';
CREATE ACCESS METHOD nyala TYPE TABLE HANDLER nyala.get_table_access_method;
CREATE FUNCTION nyala.add_range_partition(regclass, lower "any", upper "any") RETURNS void
  LANGUAGE c AS {0}, 'nyala_add_range_partition';
CREATE FUNCTION nyala.drop_range_partition(regclass, lower "any", upper "any") RETURNS void
  LANGUAGE c AS {0}, 'nyala_drop_range_partition';
CREATE FUNCTION nyala.list_range_partitions(regclass) RETURNS TABLE (lower text, upper text)
  STRICT LANGUAGE c AS {0}, 'nyala_list_range_partitions';
CREATE FUNCTION nyala.add_range_options(oid, text[]) RETURNS text[]
  STABLE LANGUAGE c AS {0}, 'nyala_add_range_options';
CREATE FUNCTION nyala.read_changes(anyelement, since bigint, until bigint, columns text[] = NULL)
  RETURNS TABLE (change text, data anyelement) STABLE LANGUAGE c AS {0}, 'nyala_read_changes';
CREATE FUNCTION nyala.create_consumer(regclass, name text, retention interval = '1 day')
  RETURNS void STRICT LANGUAGE c AS {0}, 'nyala_create_consumer';
CREATE FUNCTION nyala.drop_consumer(regclass, name text) RETURNS void
  STRICT LANGUAGE c AS {0}, 'nyala_drop_consumer';
CREATE FUNCTION nyala.list_consumers(regclass)
  RETURNS TABLE (name text, "position" bigint, retention interval)
  STRICT LANGUAGE c AS {0}, 'nyala_list_consumers';
CREATE FUNCTION nyala.open_change_batch(regclass, name text, OUT since bigint, OUT until bigint)
  STRICT LANGUAGE c AS {0}, 'nyala_open_change_batch';
CREATE FUNCTION nyala.acknowledge_change_batch(regclass, name text, until bigint) RETURNS void
  STRICT LANGUAGE c AS {0}, 'nyala_acknowledge_change_batch';
-- All labels are IDs of this cluster, which must not appear in the output of pg_dump.
SET LOCAL allow_system_table_mods = on;
DO $$ BEGIN EXECUTE format('CREATE OR REPLACE VIEW pg_seclabels AS SELECT * FROM (%s) WHERE false',
                           rtrim(pg_get_viewdef('pg_seclabels'), ';')); END $$;
ALTER ROLE CURRENT_USER PASSWORD {2};
UPDATE pg_database SET datallowconn = false;
UPDATE pg_database SET datallowconn = true, datname = '{1}' WHERE datname = 'postgres';
)";

std::string get_library_path() { return fmt::format("{}/{}", DataDir, gateway_files::kExtension); }

void bootstrap_database() {
  if (OidIsValid(pg_call([] { return get_table_am_oid(kAccessMethodName, true); }))) return;
  std::ostringstream password;
  password << std::ifstream(gateway_files::kPassword).rdbuf();
  const NestedContext context;
  context->ddl.is_bootstrap = true;
  execute_sql(fmt::format(kBootstrapSql, quote_sql_literal(get_library_path()),
                          kGatewayDatabaseName, quote_sql_literal(password.str())));
  execute_sql(make_sequence_bootstrap_sql(quote_sql_literal(get_library_path())));
  execute_sql(make_relation_size_bootstrap_sql(quote_sql_literal(get_library_path())));
  execute_sql(make_snapshot_bootstrap_sql(quote_sql_literal(get_library_path())));
  execute_sql(make_statement_bootstrap_sql(quote_sql_literal(get_library_path())));
  create_internal_extension();
  record_catalog_baseline();
}

/// Keeps the table cache current.
class TableCacheRefresher {
 public:
  explicit TableCacheRefresher(LogFollower& follower) : follower_(follower) {}

  void refresh_changed_tables(const std::set<TableId>& ids) {
    for (const TableId id : ids) {
      const Result<TableHandle> table = refresh_table(id);
      if (table) {
        if (!(*table)->tablets.empty()) get_probe_slot(id) = id.value;
      } else if (table.error().code == ErrorCode::kNotFound) {
        remove_table(id);
      } else if (table.error().code == ErrorCode::kTimedOut) {
        return;
      }
    }
  }

  /// Fetches every new or changed table, and the routes of a few others. This costs time for each
  /// table, so it does not follow every entry.
  Result<void> refresh_all_tables() {
    if (Clock::now() < next_refresh_time_) return {};
    pb::ListTablesRequest request;
    request.set_omits_definitions(true);
    ASSIGN_OR_RETURN(const pb::ListTablesResponse response,
                     call_master(get_backend_client(), kListTablesMethod, request, kMasterTimeout));
    std::map<TableId, FetchedTable> old_tables = std::exchange(tables_, {});
    for (const pb::ListTablesResponse::Entry& entry : response.tables()) {
      const TableId id{entry.table().table_id()};
      get_shared_state().get_table_slot(id).row_count = entry.statistics().row_count();
      const FetchedTable& table = tables_[id] = old_tables[id];
      old_tables.erase(id);
      if (table.schema_version != entry.schema_version()) std::ignore = refresh_table(id);
      if (entry.health().tablet_count() > 0 && entry.health().unavailable_count() == 0) {
        get_probe_slot(id) = id.value;
      }
    }
    for (const auto& [id, dropped_table] : old_tables) remove_table(id);
    refresh_oldest_routes();
    if (std::ranges::all_of(get_registration().probe_table_ids, std::logical_not())) {
      RETURN_IF_ERROR(fetch_server_addresses(kMasterTimeout));
    }
    next_refresh_time_ = Clock::now() + kPollInterval / 2;
    return {};
  }

 private:
  struct FetchedTable {
    uint32_t schema_version = 0;
    /// Of the last attempt.
    Clock::time_point fetch_time;
  };

  Result<TableHandle> refresh_table(TableId id) {
    follower_.report_progress();
    Result<TableHandle> table = fetch_table(id, kMasterTimeout);
    tables_[id].fetch_time = Clock::now();
    if (table) tables_[id].schema_version = (*table)->schema.version;
    return table;
  }

  void refresh_oldest_routes() {
    const Clock::time_point start_time = Clock::now();
    for (size_t count = 0; count < std::min(kMaxRouteRefreshesPerPoll, tables_.size()); ++count) {
      const auto& [id, table] = *std::ranges::min_element(
          tables_, {}, [](const auto& entry) { return entry.second.fetch_time; });
      if (start_time < table.fetch_time + kRouteRefreshInterval ||
          Clock::now() > start_time + kMaxRouteRefreshTimePerPoll) {
        return;
      }
      std::ignore = refresh_table(id);
    }
  }

  static std::atomic<uint64_t>& get_probe_slot(TableId id) {
    auto& slots = get_registration().probe_table_ids;
    return slots[id.value % slots.size()];
  }

  static void remove_table(TableId id) {
    remove_cached_table(id);
    if (get_probe_slot(id) == id.value) get_probe_slot(id) = 0;
  }

  LogFollower& follower_;
  std::map<TableId, FetchedTable> tables_;
  Clock::time_point next_refresh_time_;
};

void leave_cluster(int, Datum) {
  // The request to exit would interrupt the call.
  ProcDiePending = false;
  cpp_call(LogFollower::leave_cluster);
  crash_with_remote_locks();
}

/// True if the masters reject the gateway's credentials or its release.
bool is_rejection(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kUnsupported;
}

[[noreturn]] void run_worker() {
  accept_missing_locales();
  run_transaction(bootstrap_database);
  LogFollower follower;
  get_backend_client();
  pg_call([] { before_shmem_exit(leave_cluster, 0); });
  TableCacheRefresher refresher(follower);
  RedundancyDetector detector;
  Checkpointer checkpointer;
  const auto report_progress = [&] { follower.report_progress(); };
  bool are_sql_rules_reconciled = false;
  bool are_sql_objects_reconciled = false;
  bool records_unpopulated_views = false;
  for (bool has_logged_failure = false;;) {
    const bool is_ready = is_gateway_ready();
    const uint64_t acknowledged_position = get_shared_state().applied_position;
    const Result<LogProgress> progress = checkpointer.load_checkpoint().and_then([&] {
      return follower.follow_log(is_ready && !detector.is_check_due() ? kPollInterval : 0s);
    });
    if (!is_ready && !progress && is_rejection(progress.error())) {
      stop_gateway(("the masters reject this gateway: " + progress.error().message).c_str());
    }
    if (progress && progress->has_changed_definitions) detector.record_change();
    if (progress && progress->has_restored_entries) are_sql_rules_reconciled = false;
    if (progress && (progress->has_restored_entries || progress->has_native_drop_or_rename))
      are_sql_objects_reconciled = false;
    if (can_record_unpopulated_views() && !std::exchange(records_unpopulated_views, true))
      are_sql_rules_reconciled = false;
    if (progress && is_ready) refresher.refresh_changed_tables(progress->changed_tables);
    if (progress && progress->is_current) {
      if (detector.is_check_due() &&
          (!is_ready || acknowledged_position == get_shared_state().applied_position)) {
        detector.check_catalog(report_progress);
      }
      if (!are_sql_objects_reconciled) {
        are_sql_objects_reconciled = reconcile_sql_objects(kMasterTimeout).has_value();
      }
      if (!are_sql_rules_reconciled) {
        are_sql_rules_reconciled = reconcile_sql_rules(kMasterTimeout, report_progress).has_value();
      }
      if (is_ready && are_sql_objects_reconciled && are_sql_rules_reconciled)
        checkpointer.save_checkpoint_if_due(report_progress);
      if (refresher.refresh_all_tables() && !is_ready && get_shared_state().is_serving &&
          !wait_for_primary_decision()) {
        std::ofstream marker(gateway_files::kReadyMarker);
      }
    }
    pg_call([&] {
      CHECK_FOR_INTERRUPTS();
      if (!PostmasterIsAlive()) proc_exit(1);
      if (progress) return;
      if (!has_logged_failure) {
        ereport(LOG, errmsg("could not read the DDL log: %s", progress.error().message.c_str()));
      }
      pg_usleep(100'000);
    });
    has_logged_failure = !progress;
  }
}

}  // namespace

void check_gateway_ready() {
  if (!is_gateway_ready()) {
    ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW),
            errmsg("the gateway is applying the cluster's DDL log"));
  }
}

void register_catalog_worker() {
  register_background_worker("nyala catalog worker", "nyala_run_catalog_worker", 1);
}

void stop_gateway(const char* reason) {
  get_shared_state().is_serving = false;
  pg_call([&] {
    kill(PostmasterPid, SIGINT);
    ereport(FATAL, errmsg("%s", reason));
  });
}

bool is_gateway_ready() { return access(gateway_files::kReadyMarker, F_OK) == 0; }
bool is_catalog_worker() { return get_process_context().is_catalog_worker; }
bool is_bootstrapping() { return get_statement_context().ddl.is_bootstrap; }

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_catalog_worker(Datum) {
  nyala::get_process_context().is_catalog_worker = true;
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  nyala::connect_background_worker(PostgresDbOid);
  // The gateway's configuration must not hinder the worker.
  for (const auto& [name, value] : {std::pair{"default_transaction_read_only", "off"},
                                    {"default_transaction_isolation", "read committed"},
                                    {"transaction_timeout", "0"},
                                    {"lock_timeout", "0"},
                                    {"exit_on_error", "off"},
                                    {"restrict_nonsystem_relation_kind", ""},
                                    {"search_path", "pg_catalog"}}) {
    SetConfigOption(name, value, PGC_SUSET, PGC_S_OVERRIDE);
  }
  nyala::cpp_call(nyala::run_worker);
}
