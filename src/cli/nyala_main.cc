#include <CLI/CLI.hpp>

#include "cli/commands.h"
#include "workload/commands.h"

int main(int argc, char** argv) {
  CLI::App app("Nyala, a replicated columnar table store", "nyala");
  app.require_subcommand(1);
  nyala::add_cluster_command(app);
  nyala::add_gateway_command(app);
  nyala::add_admin_commands(app);
  nyala::add_credentials_command(app);
  nyala::add_bench_command(app);
  nyala::add_demo_command(app);
  nyala::add_check_command(app);
  nyala::add_interchange_commands(app, argv);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
