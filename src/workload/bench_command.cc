#include <CLI/CLI.hpp>
#include <filesystem>

#include "server/process/path_option.h"
#include "workload/benchmark.h"
#include "workload/commands.h"

namespace nyala {
namespace {

using namespace workload;

/// Event::shipment_id has 32 bits, and inserts need room above the initial rows.
constexpr uint64_t kMaxRowCount = 4'000'000'000;

const CLI::Range kNonNegative(0.0, 1e9);
const CLI::Range kPositive(size_t{1}, size_t{1'000'000});
const CLI::Range kFraction(0.0, 1.0);

void apply_profile(const std::string& name, BenchmarkOptions& options) {
  options.profile = name;
  options.row_count = name == "full" ? 3'000'000'000 : 30'000'000;
  options.tablet_count = name == "dense" ? 48 : 3000;
  options.local_cluster.tablet_server_count = name == "dense" ? 6 : 60;
  options.local_cluster.master_count = 3;
  if (name == "full") {
    options.queries_per_second = 20;
    options.writes.active_row_count = 18'000'000;
  } else if (name == "cold") {
    options.row_count = 180'000'000;
    options.tablet_count = 24;
    options.local_cluster.tablet_server_count = 1;
    options.local_cluster.master_count = 1;
    options.local_cluster.memory_limit_bytes = uint64_t{1} << 30;
    options.writes = {.rows_per_second = 12'500,
                      .batch_row_count = 100,
                      .active_row_count = 18'000'000,
                      .scatters_active_rows = true};
    options.queries_per_second = 10;
    options.connection_count = 8;
    options.evicts_page_cache = true;
  } else if (name == "smoke") {
    options.row_count = 300'000;
    options.tablet_count = 12;
    options.local_cluster.tablet_server_count = 3;
    options.local_cluster.master_count = 1;
    options.duration_seconds = 10;
    options.quiet_seconds = 1;
    options.writes = {
        .rows_per_second = 10'000, .batch_row_count = 200, .active_row_count = 20'000};
    options.queries_per_second = 20;
    options.connection_count = 4;
    options.long_scans.duration_seconds = 4;
  }
}

Result<void> complete_options(BenchmarkOptions& options) {
  const ConnectionOptions& existing = options.existing_cluster;
  const auto reject = [](std::string_view message) {
    return make_error(ErrorCode::kInvalidArgument, "{}", message);
  };
  if (options.writes.active_row_count >= options.row_count)
    return reject("--active-rows must be less than --rows");
  if (options.load_part_index >= options.load_part_count)
    return reject("--load-part must be less than --load-parts");
  if (options.writes.part_index >= options.writes.part_count)
    return reject("--write-part must be less than --write-parts");
  if (options.writes.part_count > 1 &&
      (options.phase != Phase::kRun || options.writes.writer_count == 0 ||
       options.queries_per_second > 0 || options.long_scans.count > 0)) {
    return reject("--write-parts needs --phase run, --writers, --query-rate 0 and --long-scans 0");
  }
  if (!existing.is_specified() && (options.profile == "full" || options.phase != Phase::kAll)) {
    return reject("--profile full and --phase need an existing cluster: pass --masters and --dsn");
  }
  if (existing.is_specified() &&
      (options.fault.kind != FaultKind::kNone || !options.traffic_server_flags.empty())) {
    return reject(
        "--fault and --traffic-tserver-flag need the benchmark's own cluster: omit --masters and "
        "--dir");
  }
  if (options.dashboard_queries_per_second > 0 && options.query_mix != QueryMix::kPortal)
    return reject("--dashboard-rate needs --query-mix portal");
  if (options.evicts_page_cache && existing.is_specified() && existing.cluster_directory.empty())
    return reject(
        "evicting the page cache needs a local cluster: pass --dir or --no-evict-page-cache");
  if (options.fault.start_seconds >= options.duration_seconds)
    return reject("--fault-start must be less than --duration");
  if (options.long_scans.row_count > options.row_count)
    return reject("--long-scan-rows must be at most --rows");
  if (options.dsn.empty() && !existing.cluster_directory.empty()) {
    ASSIGN_OR_RETURN(const LocalClusterStatus cluster,
                     get_local_cluster_status(existing.cluster_directory));
    options.dsn = cluster.dsn;
  }
  if (options.dsn.empty() && existing.is_specified() && options.phase != Phase::kLoad) {
    return reject("--masters needs --dsn, the connection string of a gateway");
  }
  return {};
}

template <class Enum>
void add_enum_option(CLI::App& command, const std::string& name, Enum& target,
                     std::map<std::string, Enum> values, const std::string& help) {
  const CLI::IsMember is_member(values);
  command
      .add_option_function<std::string>(
          name, [&target, values](const std::string& value) { target = values.at(value); }, help)
      ->check(is_member);
}

void add_run_options(CLI::App& command, BenchmarkOptions& options) {
  command.add_option("--seed", options.seed, "Seed of the data and the traffic");
  command.add_option("--rows", options.row_count, "Initial rows")
      ->check(CLI::Range(uint64_t{1000}, kMaxRowCount));
  command.add_option("--tablets", options.tablet_count, "Tablets of the table")->check(kPositive);
  command.add_option("--duration", options.duration_seconds, "Seconds of traffic")
      ->check(CLI::Range(0.1, 1e6));
  command
      .add_option("--quiet-duration", options.quiet_seconds, "Seconds of queries before the writes")
      ->check(kNonNegative);
  command
      .add_option("--checked-answers", options.max_checked_answer_count,
                  "Most answers to recompute per query type and phase")
      ->check(kPositive);
  command.add_flag("!--no-table-check", options.compares_table,
                   "Skip the final comparison of every row");
  add_path_option(command, "--latency-file", options.latency_path,
                  "Write every request's latency to this CSV file before the checks");
}

void add_write_options(CLI::App& command, WriteMixOptions& writes) {
  command.add_option("--write-rate", writes.rows_per_second,
                     "Rows per second; 0 is the highest possible");
  command.add_flag("--drop-late-writes", writes.drops_late_writes,
                   "End on time although the writers are behind their schedule");
  command.add_option("--batch-rows", writes.batch_row_count, "Rows per batch")->check(kPositive);
  command.add_option("--writers", writes.writer_count, "Writer threads")->check(kPositive);
  command.add_option("--active-rows", writes.active_row_count, "Rows that receive updates")
      ->check(CLI::PositiveNumber);
  command.add_flag("--scatter-active", writes.scatters_active_rows,
                   "Spread the active rows over the table");
  command
      .add_option("--churn", writes.churn_fraction, "Fraction of updates that delete and reinsert")
      ->check(kFraction);
  command
      .add_option("--hot-row", writes.hot_row_fraction, "Fraction of updates that go to one row")
      ->check(kFraction);
  command.add_flag("--text-updates", writes.updates_text, "Update four more text columns");
  add_enum_option<bool>(command, "--via", writes.uses_sql, {{"client", false}, {"sql", true}},
                        "Interface of the writers");
  add_enum_option<bool>(command, "--atomic-commit", writes.commits_atomically,
                        {{"on", true}, {"off", false}}, "nyala.atomic_commit of the SQL writers");
  command.add_flag("--commit-each-statement", writes.commits_each_statement,
                   "Run the SQL statements of a batch as separate transactions, in sequence");
}

void add_query_options(CLI::App& command, BenchmarkOptions& options) {
  LongScanOptions& long_scans = options.long_scans;
  command.add_option("--query-rate", options.queries_per_second, "Queries per second")
      ->check(kNonNegative);
  add_enum_option(command, "--query-mix", options.query_mix,
                  {{"dashboard", QueryMix::kDashboard}, {"portal", QueryMix::kPortal}},
                  "Queries to run; portal also creates two indexes");
  command
      .add_option("--dashboard-rate", options.dashboard_queries_per_second,
                  "Dashboard queries per second beside the portal's")
      ->check(kNonNegative);
  command.add_option("--connections", options.connection_count, "Query connections")
      ->check(kPositive);
  command.add_flag("--follower-reads", options.reads_followers, "Send the queries to followers");
  command.add_flag("!--no-scan-cache", options.uses_scan_cache,
                   "Run the queries without the servers' cache of partial aggregates");
  command.add_option("--long-scans", long_scans.count, "Concurrent slow row streams");
  command
      .add_option("--long-scan-duration", long_scans.duration_seconds,
                  "Seconds per slow row stream")
      ->check(kNonNegative);
  command
      .add_option("--long-scan-start", long_scans.start_seconds,
                  "Run each slow row stream once, from this second")
      ->check(kNonNegative);
  command.add_option("--long-scan-rows", long_scans.row_count, "Rows per slow row stream")
      ->check(CLI::PositiveNumber);
}

void add_fault_options(CLI::App& command, FaultOptions& fault) {
  add_enum_option(command, "--fault", fault.kind,
                  {{"kill", FaultKind::kKill},
                   {"pause", FaultKind::kPause},
                   {"wipe", FaultKind::kWipe},
                   {"kill-each", FaultKind::kKillEach},
                   {"kill-all", FaultKind::kKillAll},
                   {"pause-scans", FaultKind::kPauseScans},
                   {"overload", FaultKind::kOverload},
                   {"stutter", FaultKind::kStutter},
                   {"busy-server", FaultKind::kBusyServer}},
                  "Fault to inject");
  command
      .add_option("--fault-start", fault.start_seconds,
                  "Second at which the fault starts (default: after a third of the run)")
      ->check(kNonNegative);
  command.add_option("--fault-duration", fault.duration_seconds, "Seconds that the fault lasts")
      ->check(kNonNegative);
}

void add_cluster_options(CLI::App& command, BenchmarkOptions& options) {
  LocalClusterOptions& cluster = options.local_cluster;
  std::error_code error;
  cluster.directory = std::filesystem::temp_directory_path(error);
  add_path_option(command, "--work-dir", cluster.directory, "Parent of the cluster's directory")
      ->check(CLI::ExistingDirectory)
      ->required(static_cast<bool>(error));
  command.add_option("--tservers", cluster.tablet_server_count, "Tablet servers");
  command.add_option("--memory-limit", cluster.memory_limit_bytes, "Memory per tablet server")
      ->transform(CLI::AsSizeValue(false));
  command.add_option("--tserver-flag", cluster.tablet_server_flags,
                     "A flag for each tablet server");
  command.add_option("--traffic-tserver-flag", options.traffic_server_flags,
                     "The same, but added by a restart after the load");
  command.add_option("--master-flag", cluster.master_flags, "A flag for each master");
  command.add_flag("--evict-page-cache,!--no-evict-page-cache", options.evicts_page_cache,
                   "Keep the data files out of the kernel's page cache after the load");
  command.add_flag("--keep", options.keeps_cluster, "Leave the cluster running");
  add_connection_options(command, options.existing_cluster);
  command.add_option("--dsn", options.dsn, "Gateway of the cluster at --masters");
  add_enum_option(command, "--phase", options.phase,
                  {{"create", Phase::kCreate}, {"load", Phase::kLoad}, {"run", Phase::kRun}},
                  "Run one phase, so that several machines can share the load phase");
  command.add_option("--load-parts", options.load_part_count,
                     "Processes that share the load phase");
  command.add_option("--load-part", options.load_part_index, "Index of this process among them");
  command.add_option("--write-parts", options.writes.part_count,
                     "Processes that share the writes of the run phase");
  command.add_option("--write-part", options.writes.part_index, "Index of this process among them");
}

}  // namespace

void add_bench_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("bench", "Run the shipments benchmark and check its answers");
  const auto options = std::make_shared<BenchmarkOptions>();
  // Options are applied in the order of their definition, so every other one overrides the profile.
  command
      .add_option_function<std::string>(
          "--profile", [options](const std::string& name) { apply_profile(name, *options); },
          "Cluster and table size")
      ->required()
      ->check(CLI::IsMember({"smoke", "dense", "wide", "cold", "full"}));
  const CLI::Option* json_flag =
      command.add_flag("--json", "Print one JSON line instead of a table");
  add_run_options(command, *options);
  add_write_options(command, options->writes);
  add_query_options(command, *options);
  add_fault_options(command, options->fault);
  add_cluster_options(command, *options);
  set_command_action(command, [options, json_flag]() -> Result<void> {
    RETURN_IF_ERROR(complete_options(*options));
    install_interrupt_handler();
    ASSIGN_OR_RETURN(const Json report, run_benchmark(*options));
    *json_flag ? fmt::println("{}", report.dump()) : print_report(report);
    if (report.value("passed", true)) return {};
    return make_error(ErrorCode::kInternal, "the run failed its checks: {}",
                      report["checks"].dump());
  });
}

}  // namespace nyala
