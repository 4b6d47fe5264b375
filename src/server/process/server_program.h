// The main function of both server executables: flags, configuration file, logging, signals and
// the HTTP endpoint.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "server/server.h"

namespace CLI {
class App;
}

namespace nyala {

struct ServerProgram {
  std::string name;
  std::string description;
  /// Adds the program's own flags to the shared ones. May be null.
  std::function<void(CLI::App&)> add_flags;
  /// Runs after the flags are parsed, before any thread starts. May be null.
  std::function<void(RealEnvironmentOptions&)> prepare_process;
  /// Runs after the flags are parsed, on the event loop's thread, before the loop runs.
  std::function<Result<std::unique_ptr<Server>>(Environment&, const ServerOptions&)> start_server;
};

/// Runs the server until SIGTERM or SIGINT, and returns the process's exit code.
int run_server_main(int argc, char** argv, const ServerProgram& program);

}  // namespace nyala
