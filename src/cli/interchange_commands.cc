// nyala import, export, backup, restore and ingest. They run in other programs, because loading
// Arrow's libraries would add 50 ms to every other command.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <filesystem>

#include "cli/commands.h"

namespace nyala {
namespace {

void add_external_command(CLI::App& app, const std::string& name, const std::string& description,
                          const char* program_name, char** arguments) {
  CLI::App& command = *app.add_subcommand(name, description);
  command.prefix_command()->set_help_flag();
  set_command_action(command, [program_name, arguments] -> Result<void> {
    const std::string path =
        std::filesystem::read_symlink("/proc/self/exe").replace_filename(program_name);
    execv(path.c_str(), arguments);
    return make_error(ErrorCode::kIoError, "cannot run {}: {}", path, std::strerror(errno));
  });
}

}  // namespace

void add_interchange_commands(CLI::App& app, char** arguments) {
  for (const auto& [name, description] : kInterchangeCommands)
    add_external_command(app, name, description, "nyala-interchange", arguments);
  add_external_command(app, "ingest", kIngestDescription, "nyala-ingest", arguments);
}

}  // namespace nyala
