#include <CLI/CLI.hpp>

#include "master/master_server.h"
#include "server/process/server_program.h"

namespace nyala {
namespace {

void add_seconds_flag(CLI::App& app, const std::string& name, Duration& duration,
                      const std::string& description) {
  using Seconds = std::chrono::duration<double>;
  app.add_option_function<double>(
         name,
         [&duration](double seconds) {
           duration = std::chrono::duration_cast<Duration>(Seconds(seconds));
         },
         description)
      ->check(CLI::Range(0.0, 1e9))
      ->default_str(fmt::format("{}", Seconds(duration).count()));
}

void add_master_flags(CLI::App& app, MasterOptions& options) {
  app.add_option("--replication-factor", options.replication_factor,
                 "Replicas per tablet, for tables that do not specify it")
      ->check(CLI::Range(1, 7))
      ->capture_default_str();
  app.add_option("--copyset-width", options.copyset_width,
                 "Raft peers that placement aims to give each tablet server")
      ->check(CLI::Range(4, 10000))
      ->capture_default_str();
  app.add_option("--max-copies-per-server", options.max_copies_per_server,
                 "Replicas that one tablet server receives at a time")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  app.add_option("--max-tablet-size", options.max_tablet_bytes,
                 "Size of a tablet's rows on disk above which it is split (default: 4GiB)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false))
      ->check(CLI::Range(uint64_t{1} << 20, UINT64_MAX));
  app.add_option("--min-split-size", options.min_split_bytes,
                 "The same while its table has fewer tablets than the default for the cluster "
                 "(default: 32MiB)")
      ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
  app.add_option(
      "--recover-incarnation", options.recovery_incarnation,
      "Continue without the other masters, which are lost for good; see docs/guide/operations.md");
  add_seconds_flag(app, "--repair-grace-seconds", options.repair_grace_period,
                   "Silence after which a tablet server's replicas are replaced");
  add_seconds_flag(app, "--rack-repair-grace-seconds", options.rack_repair_grace_period,
                   "The same while every tablet server of a rack is down");
  add_seconds_flag(app, "--balance-delay-seconds", options.balance_delay,
                   "Delay between the arrival of a tablet server and balancing");
}

}  // namespace
}  // namespace nyala

int main(int argc, char** argv) {
  using namespace nyala;
  MasterOptions master_options;
  return run_server_main(
      argc, argv,
      {.name = "nyala-master",
       .description = "Holds Nyala's catalog, and places, repairs and balances its tablets",
       .add_flags = [&](CLI::App& app) { add_master_flags(app, master_options); },
       .start_server =
           [&](Environment& environment, const ServerOptions& server_options) {
             return start_master_server(environment, server_options, master_options);
           }});
}
