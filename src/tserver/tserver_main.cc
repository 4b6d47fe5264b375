// The nyala-tserver executable.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>

#include "server/server_program.h"
#include "tserver/tablet_server.h"

namespace {

/// Returns the memory of the machine, or the limit of the container if that is lower.
size_t get_available_memory_bytes() {
  auto available_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const char* path :
       {"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}) {
    if (size_t limit_bytes = 0; std::ifstream(path) >> limit_bytes) {
      available_bytes = std::min(available_bytes, limit_bytes);
    }
  }
  return available_bytes;
}

}  // namespace

int main(int argc, char** argv) {
  nyala::TabletServerOptions options{.memory_limit_bytes = get_available_memory_bytes() / 4 * 3};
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
