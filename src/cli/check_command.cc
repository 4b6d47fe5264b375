// nyala check: verifies replication and compares the replicas' checksums.
#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "client/cluster_check.h"

namespace nyala {
namespace {

constexpr size_t kMaxPrintedProblemCount = 20;

struct CheckOptions {
  ConnectionOptions connection;
  std::vector<std::string> table_names;
  uint32_t timeout_seconds = 10;
};

void print_check(const TableCheck& check) {
  fmt::println("{}: {} ({} tablets, {} rows)", check.name, check.problems.empty() ? "ok" : "FAILED",
               check.tablet_count, check.row_count);
  const size_t printed_count = std::min(check.problems.size(), kMaxPrintedProblemCount);
  for (size_t index = 0; index < printed_count; ++index)
    fmt::println("  {}", check.problems[index]);
  if (check.problems.size() > printed_count) {
    fmt::println("  and {} more problems", check.problems.size() - printed_count);
  }
}

Result<void> check_timestamp_tablet(const ClusterEndpoint& endpoint, Duration timeout) {
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  Result<pb::GetClusterStatusResponse> status;
  const bool has_finished = poll_until(timeout, [&] {
    status = masters.run_call(kGetClusterStatusMethod);
    if (!status) return true;
    const pb::TabletHealth& health = status->timestamp_tablet().health();
    return health.leaderless_count() + health.under_replicated_count() + health.misplaced_count() ==
           0;
  });
  RETURN_IF_ERROR(status);
  if (has_finished) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the timestamp tablet lacks a voter or a leader, or too many of its voters "
                    "share a rack: see `nyala status`");
}

Result<void> run_check(const CheckOptions& options) {
  ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(options.connection));
  ASSIGN_OR_RETURN(
      const auto environment,
      create_real_environment({.credentials_directory = endpoint.credentials_directory}));
  const ClientOptions client_options{
      .master_addresses = endpoint.master_addresses,
      .default_timeout = std::chrono::seconds(options.timeout_seconds)};
  ASSIGN_OR_RETURN(const std::vector<TableCheck> checks,
                   check_cluster(*environment, client_options, options.table_names));
  size_t failed_count = 0;
  for (const TableCheck& check : checks) {
    print_check(check);
    failed_count += !check.problems.empty();
  }
  if (failed_count > 0) {
    return make_error(ErrorCode::kUnavailable,
                      "{} of {} tables failed the check. Start any stopped server, or wait for "
                      "re-replication, and check again",
                      failed_count, checks.size());
  }
  if (options.table_names.empty()) {
    RETURN_IF_ERROR(check_timestamp_tablet(endpoint, client_options.default_timeout));
  }
  fmt::println("Every tablet is fully replicated and its replicas agree: table_count={}",
               checks.size());
  return {};
}

}  // namespace

void add_check_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "check", "Verify that every tablet is fully replicated and that its replicas agree");
  const auto options = std::make_shared<CheckOptions>();
  add_connection_options(command, options->connection);
  command.add_option("tables", options->table_names, "The tables to check (default: all)");
  command
      .add_option("--timeout", options->timeout_seconds,
                  "Seconds for which an unavailable replica is retried")
      ->check(CLI::Range(1, 86400))
      ->capture_default_str();
  set_command_action(command, [options] { return run_check(*options); });
}

}  // namespace nyala
