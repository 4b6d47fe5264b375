#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <future>

#include "server/process/path_option.h"
#include "workload/benchmark.h"
#include "workload/commands.h"
#include "workload/initial_load.h"

namespace nyala {
namespace {

using namespace workload;

constexpr uint64_t kRowCount = 1'000'000;
constexpr size_t kTabletCount = 12;
constexpr WriteMixOptions kWriteMix{
    .rows_per_second = 20'000, .batch_row_count = 500, .active_row_count = 100'000};
constexpr char kDashboardSql[] =
    "SELECT status, count(*), sum(weight_kg), max(event_seq) FROM shipments "
    "WHERE status IS NOT NULL GROUP BY status ORDER BY status";

struct DemoOptions {
  std::string directory = "nyala-demo";
  double duration_seconds = 20;
};

/// Prints one frame. On a terminal it overwrites the previous one, of `line_count` lines.
Result<void> print_dashboard(const RunContext& context, SqlConnection& connection,
                             size_t& line_count) {
  const Clock::time_point start_time = Clock::now();
  ASSIGN_OR_RETURN(const SqlResult result, connection.execute_statement(kDashboardSql));
  const double latency_ms = 1e3 * get_seconds(Clock::now() - start_time);
  if (line_count != 0 && isatty(STDOUT_FILENO) != 0) fmt::print("\033[{}A\033[J", line_count);
  constexpr std::string_view kRowFormat = "  {:<18}{:>12}{:>16}{:>14}\n";
  fmt::print(kRowFormat, "status", "shipments", "weight (kg)", "last event");
  const PGresult* rows = result.get_native_result();
  for (int row = 0; row < PQntuples(rows); ++row) {
    fmt::print(kRowFormat, PQgetvalue(rows, row, 0), PQgetvalue(rows, row, 1),
               PQgetvalue(rows, row, 2), PQgetvalue(rows, row, 3));
  }
  fmt::print("  answered in {:.1f} ms, after {} upserts\n\n", latency_ms,
             context.acknowledged_row_count.load());
  std::fflush(stdout);
  line_count = result.get_row_count() + 3;
  return {};
}

Result<void> prepare_tables(RunContext& context, SqlConnection& connection) {
  fmt::println("Loading {} shipments", kRowCount);
  std::fflush(stdout);
  RETURN_IF_ERROR(connection.execute_statement("SET client_min_messages = warning"));
  RETURN_IF_ERROR(connection.execute_statement("DROP TABLE IF EXISTS shipments, depots"));
  RETURN_IF_ERROR(create_tables(context.dsn, kTabletCount, /*creates_indexes=*/false));
  RETURN_IF_ERROR(load_rows(context, {kRowCount}, kTabletCount));
  context.acknowledged_row_count = 0;
  return {};
}

Result<void> run_demo(const DemoOptions& options) {
  const std::string directory = std::filesystem::absolute(options.directory);
  // The demo replaces its two tables, so it must not adopt a cluster that it did not create.
  const std::string marker_path = directory + "/demo";
  if (get_local_cluster_status(directory) && !std::filesystem::exists(marker_path)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} holds a cluster that is not a demo: choose another --dir", directory);
  }
  fmt::println("Starting a cluster in {}", directory);
  ASSIGN_OR_RETURN(const LocalClusterStatus cluster, start_local_cluster({.directory = directory}));
  std::ofstream(marker_path).close();
  install_interrupt_handler();
  RunContext context({1, kRowCount}, cluster.endpoint, cluster.dsn);
  ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(cluster.dsn));
  RETURN_IF_ERROR(prepare_tables(context, connection));

  const std::string usage = describe_connections(cluster);
  fmt::println("\n{}\n{};\n", usage, kDashboardSql);
  const TimeRange time_range{Clock::now(), Clock::now() + make_duration(options.duration_seconds)};
  auto writers = std::async(std::launch::async,
                            [&] { run_writers(context, kWriteMix, kTabletCount, time_range); });
  size_t line_count = 0;
  do {
    if (auto printed = print_dashboard(context, connection, line_count); !printed)
      context.stop_run(printed.error());
  } while (writers.wait_for(std::chrono::seconds(1)) == std::future_status::timeout);

  fmt::println("The cluster is still running.\n{}Stop it: {} cluster stop --dir {}", usage,
               std::filesystem::read_symlink("/proc/self/exe").string(), directory);
  const Result<void> status = context.get_status();
  return status || status.error().code == ErrorCode::kCancelled ? Result<void>{} : status;
}

}  // namespace

void add_demo_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("demo", "Show a live dashboard query on a local cluster");
  const auto options = std::make_shared<DemoOptions>();
  add_path_option(command, "--dir", options->directory, "The cluster's directory")
      ->capture_default_str();
  command.add_option("--duration", options->duration_seconds, "Seconds of updates")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 3600.0));
  set_command_action(command, [options] { return run_demo(*options); });
}

}  // namespace nyala
