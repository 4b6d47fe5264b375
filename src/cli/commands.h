// The subcommands of `nyala`. Each is defined in a file of its own, and added in nyala_main.cc.
#pragma once

#include <functional>

#include "common/result.h"

namespace CLI {
class App;
}

namespace nyala {

/// Runs `action` when `command` is selected. An error is printed, and the exit code is 1.
void set_command_action(CLI::App& command, std::function<Result<void>()> action);

void add_cluster_command(CLI::App& app);
void add_admin_commands(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_check_command(CLI::App& app);

}  // namespace nyala
