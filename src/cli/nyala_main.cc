#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "cli/statement_command.h"
#include "workload/commands.h"

int main(int argc, char** argv) {
  CLI::App app("Nyala, a replicated columnar table store", "nyala");
  app.set_version_flag("--version", "nyala " NYALA_VERSION);
  app.require_subcommand(0, 1);
  nyala::add_cluster_command(app);
  nyala::add_gateway_command(app);
  nyala::add_admin_commands(app);
  nyala::add_balance_commands(app);
  nyala::add_split_command(app);
  nyala::add_statement_command(app);
  nyala::add_trust_disk_command(app);
  nyala::add_upgrade_command(app);
  nyala::add_credentials_command(app);
  nyala::add_bench_command(app);
  nyala::add_demo_command(app);
  nyala::add_check_command(app);
  nyala::add_interchange_commands(app, argv);
  CLI11_PARSE(app, argc, argv);
  if (!app.get_subcommands().empty()) return 0;
  fmt::print(stderr, "{}", app.help());
  return 1;
}
