#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <ranges>

#include "cli/topology_options.h"
#include "server/process/path_option.h"
#include "workload/benchmark.h"
#include "workload/commands.h"
#include "workload/panels.h"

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
    options.queries.queries_per_second = 20;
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
    options.queries.queries_per_second = 10;
    options.queries.connection_count = 8;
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
    options.queries.queries_per_second = 20;
    options.queries.connection_count = 4;
    options.long_scans.duration_seconds = 4;
  }
}

std::unexpected<Error> reject(std::string_view message) {
  return make_error(ErrorCode::kInvalidArgument, "{}", message);
}

Result<void> check_part_options(const BenchmarkOptions& options) {
  const QueryMixOptions& queries = options.queries;
  if (options.load_part_index >= options.load_part_count)
    return reject("--load-part must be less than --load-parts");
  if (options.writes.part_index >= options.writes.part_count)
    return reject("--write-part must be less than --write-parts");
  if (options.writes.part_count > 1 &&
      (options.phase != Phase::kRun || options.writes.writer_count == 0 ||
       queries.get_total_rate() > 0 || options.long_scans.count > 0)) {
    return reject("--write-parts needs --phase run, --writers, --query-rate 0 and --long-scans 0");
  }
  if (options.writes.part_count > 1 &&
      (!options.state_directory.empty() || !options.neighbors.kinds.empty())) {
    return reject("--write-parts excludes --state-dir and --neighbor");
  }
  if (queries.part_index >= queries.part_count)
    return reject("--query-part must be less than --query-parts");
  if (queries.part_count > 1 &&
      (options.phase != Phase::kRun || queries.coordinator_address.empty()))
    return reject("--query-parts needs --phase run and --coordinator");
  return {};
}

Result<void> check_fault_options(const BenchmarkOptions& options) {
  const FaultOptions& fault = options.fault;
  if ((fault.kind != FaultKind::kNone || fault.stall_fraction > 0) &&
      options.get_cluster_directory().empty()) {
    return reject("--fault and --stall-fraction need a local cluster: omit --masters");
  }
  if (fault.affects_rack && !fault.has_one_target())
    return reject("--fault-scope rack needs --fault kill, pause, lose or wipe");
  if (fault.stall_fraction > 0 && fault.restarts_all_servers())
    return reject("--stall-fraction excludes the faults that restart every server");
  if (fault.start_seconds >= options.duration_seconds)
    return reject("--fault-start must be less than --duration");
  return {};
}

Result<void> complete_options(BenchmarkOptions& options) {
  const ConnectionOptions& existing = options.existing_cluster;
  LocalClusterOptions& cluster_options = options.local_cluster;
  if (options.writes.active_row_count >= options.row_count)
    return reject("--active-rows must be less than --rows");
  RETURN_IF_ERROR(check_part_options(options));
  RETURN_IF_ERROR(check_fault_options(options));
  if (!existing.is_specified() && (options.profile == "full" || options.phase != Phase::kAll)) {
    return reject("--profile full and --phase need an existing cluster: pass --masters and --dsn");
  }
  if (existing.is_specified() &&
      (!options.traffic_server_flags.empty() || cluster_options.gateway_count ||
       cluster_options.rack_count || cluster_options.round_trip_ms ||
       cluster_options.program_directory)) {
    return reject(
        "--traffic-tserver-flag, --gateways, --racks, --round-trip-ms and --programs need the "
        "benchmark's own cluster: omit --masters and --dir");
  }
  if (cluster_options.gateway_count == 0) return reject("--gateways must be at least 1");
  if (options.fault.affects_rack && !cluster_options.rack_count) cluster_options.rack_count = 3;
  options.creates_indexes |=
      options.queries.mix == QueryMix::kPortal || options.queries.get_rate(QueryMix::kPortal) > 0;
  if (QueryMixOptions& queries = options.queries; queries.coordinator_credentials.empty()) {
    if (!existing.cluster_directory.empty()) {
      queries.coordinator_credentials = existing.cluster_directory + "/credentials/server";
    } else if (queries.part_count > 1 && queries.part_index == 0 &&
               !existing.endpoint.credentials_directory.empty()) {
      return reject("query part 0 with --credentials needs --coordinator-credentials");
    }
  }
  if (options.state_directory.empty() && !existing.cluster_directory.empty() &&
      options.writes.part_count == 1) {
    options.state_directory = get_default_state_directory(existing.cluster_directory);
  }
  if (options.evicts_page_cache && existing.is_specified() && existing.cluster_directory.empty())
    return reject(
        "evicting the page cache needs a local cluster: pass --dir or --no-evict-page-cache");
  if (options.neighbors.start_seconds >= options.duration_seconds)
    return reject("--neighbor-start must be less than --duration");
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
  command.add_option("--interval", options.interval_seconds, "Seconds per line of the timeline")
      ->check(CLI::Range(0.1, 1e6));
  command.add_option("--start-time", options.start_unix_seconds,
                     "Start the traffic no earlier than this Unix time");
  add_path_option(command, "--state-dir", options.state_directory,
                  "Keeps the table's expected contents between runs (default: in --dir)");
  command.add_flag("!--no-writes", options.has_writes, "Run only the queries");
  command.add_flag("!--no-checks", options.checks_answers,
                   "Recompute no answer, and compare no row");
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
  QueryMixOptions& queries = options.queries;
  command
      .add_option("--query-rate", queries.queries_per_second, "Queries per second of --query-mix")
      ->check(kNonNegative);
  add_enum_option(command, "--query-mix", queries.mix,
                  {{"dashboard", QueryMix::kDashboard},
                   {"portal", QueryMix::kPortal},
                   {"panels", QueryMix::kPanels}},
                  "Queries to run");
  for (const auto& [name, rate] :
       std::views::zip(std::array{"dashboard", "portal", "panel"}, queries.additional_rates)) {
    command
        .add_option(fmt::format("--{}-rate", name), rate,
                    fmt::format("Additional {} queries per second", name))
        ->check(kNonNegative);
  }
  command.add_option("--panels", queries.panel_count, "Different panels, of which a few are hot")
      ->check(CLI::Range(size_t{1}, kMaxPanelCount));
  command.add_flag("--indexes", options.creates_indexes,
                   "Create the table with the portal's indexes, as portal queries do");
  command.add_flag("--drop-late-queries", queries.drops_late_queries,
                   "Accept rejections, and end on time although queries are behind their schedule");
  command
      .add_option("--connections", queries.connection_count, "Query connections of this process")
      ->check(kPositive);
  command.add_flag("--follower-reads", queries.reads_followers, "Send the queries to followers");
  command.add_flag("!--no-scan-cache", queries.uses_scan_cache,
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

/// Parses KIND[:COUNT].
void add_neighbors(const std::string& text, std::vector<NeighborKind>& kinds) {
  constexpr size_t kMaxSessionCount = 1000;
  const std::pair<std::string_view, std::string_view> parts =
      absl::StrSplit(text, absl::MaxSplits(':', 1));
  const auto* const name = std::ranges::find(kNeighborNames, parts.first);
  size_t count = 1;
  if (name == kNeighborNames.end() ||
      (text.contains(':') && !absl::SimpleAtoi(parts.second, &count)) || count > kMaxSessionCount) {
    throw CLI::ValidationError(
        "--neighbor",
        fmt::format("expected one of {}, and optionally a colon and up to {} sessions, but got {}",
                    fmt::join(kNeighborNames, ", "), kMaxSessionCount, text));
  }
  kinds.insert(kinds.end(), count, static_cast<NeighborKind>(name - kNeighborNames.begin()));
}

void add_neighbor_options(CLI::App& command, NeighborOptions& neighbors) {
  command
      .add_option_function<std::vector<std::string>>(
          "--neighbor",
          [&neighbors](const std::vector<std::string>& texts) {
            for (const std::string& text : texts) add_neighbors(text, neighbors.kinds);
          },
          fmt::format("Sessions of heavy work: {}", fmt::join(kNeighborNames, ", ")))
      ->delimiter(',')
      ->type_name("KIND[:COUNT]");
  command
      .add_option("--neighbor-start", neighbors.start_seconds,
                  "Second at which they start (default: after a third of the run)")
      ->check(kNonNegative);
  command.add_option("--neighbor-rows", neighbors.row_count, "Rows per load and per update")
      ->check(CLI::Range(uint64_t{1}, kMaxRowCount));
}

void add_fault_options(CLI::App& command, FaultOptions& fault) {
  add_enum_option(command, "--fault", fault.kind,
                  {{"kill", FaultKind::kKill},
                   {"pause", FaultKind::kPause},
                   {"lose", FaultKind::kLose},
                   {"wipe", FaultKind::kWipe},
                   {"restart-each", FaultKind::kRestartEach},
                   {"kill-each", FaultKind::kKillEach},
                   {"kill-all", FaultKind::kKillAll},
                   {"pause-scans", FaultKind::kPauseScans},
                   {"overload", FaultKind::kOverload},
                   {"stutter", FaultKind::kStutter},
                   {"busy-server", FaultKind::kBusyServer}},
                  "Fault to inject");
  add_enum_option<bool>(command, "--fault-scope", fault.affects_rack,
                        {{"server", false}, {"rack", true}},
                        "What kill, pause, lose and wipe affect");
  command
      .add_option("--stall-fraction", fault.stall_fraction,
                  "Stop each tablet server for this fraction of the time, 20 to 100 ms at a time")
      ->check(CLI::Range(0.0, 0.9));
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
  add_topology_options(command, cluster);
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
  command.add_option("--query-parts", options.queries.part_count,
                     "Processes that share the queries of the run phase");
  command.add_option("--query-part", options.queries.part_index,
                     "Index of this process among them; part 0 also writes and checks");
  command.add_option("--coordinator", options.queries.coordinator_address,
                     "HOST:PORT at which query part 0 listens");
  add_path_option(command, "--coordinator-credentials", options.queries.coordinator_credentials,
                  "A server's credentials, with which it listens (default: those in --dir)");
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
  add_neighbor_options(command, options->neighbors);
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
