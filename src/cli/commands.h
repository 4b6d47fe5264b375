// The subcommands of `nyala`. Each is defined in a file of its own, and added in nyala_main.cc.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"

namespace CLI {
class App;
}

namespace nyala {

/// Runs `action` when `command` is selected. An error is printed, and the exit code is 1.
void set_command_action(CLI::App& command, std::function<Result<void>()> action);
/// If an exception ends the action, the process replaces itself by this program with `arguments`,
/// which frees its threads, memory and descriptors. That command must exit with 1.
void set_cleanup_command(std::vector<char*> arguments);

void add_cluster_command(CLI::App& app);
void add_admin_commands(CLI::App& app);
void add_balance_commands(CLI::App& app);
void add_split_command(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_trust_disk_command(CLI::App& app);
void add_upgrade_command(CLI::App& app);

/// The names and descriptions of the subcommands that nyala-interchange implements.
inline const std::map<std::string, std::string> kInterchangeCommands = {
    {"import", "Upsert the rows of CSV, Parquet or JSON Lines files into a table"},
    {"export", "Write a snapshot of a table to a Parquet or CSV file"},
    {"backup", "Add a snapshot of all or chosen tables, and their definitions, to a backup"},
    {"restore", "Create the tables of a backup"}};
/// That of the subcommand that nyala-ingest implements.
inline constexpr char kIngestDescription[] = "Apply a stream of changes, each exactly once";
/// Each of those replaces the process, and passes on `arguments`, which is the argv of main.
void add_interchange_commands(CLI::App& app, char** arguments);

}  // namespace nyala
