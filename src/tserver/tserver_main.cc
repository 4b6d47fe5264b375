// The nyala-tserver executable.
#include <CLI/CLI.hpp>

#include "common/machine_resources.h"
#include "server/server_program.h"
#include "tserver/tablet_server.h"

int main(int argc, char** argv) {
  nyala::TabletServerOptions options{.memory_limit_bytes =
                                         nyala::get_available_memory_bytes() / 4 * 3};
  const auto add_flags = [&](CLI::App& app) {
    app.add_option("--memory-limit", options.memory_limit_bytes,
                   "Limit on the server's memory, such as 8GiB (default: 75% of the machine's)")
        ->transform(CLI::AsSizeValue(/*kb_is_1000=*/false));
  };
  const auto start_server = [&](nyala::Environment& environment,
                                const nyala::ServerOptions& server_options) {
    return nyala::start_tablet_server(environment, server_options, options);
  };
  return nyala::run_server_main(argc, argv,
                                {.name = "nyala-tserver",
                                 .description = "Stores, replicates and scans tablets",
                                 .add_flags = add_flags,
                                 .start_server = start_server});
}
