// nyala import, export, backup and restore. They run in nyala-interchange, because loading Arrow's
// libraries would add 50 ms to every other command.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <filesystem>

#include "cli/commands.h"

namespace nyala {

void add_interchange_commands(CLI::App& app, char** arguments) {
  for (const auto& [name, description] : kInterchangeCommands) {
    CLI::App& command = *app.add_subcommand(name, description);
    command.prefix_command()->set_help_flag();
    set_command_action(command, [arguments] -> Result<void> {
      const std::string path =
          std::filesystem::read_symlink("/proc/self/exe").replace_filename("nyala-interchange");
      execv(path.c_str(), arguments);
      return make_error(ErrorCode::kIoError, "cannot run {}: {}", path, std::strerror(errno));
    });
  }
}

}  // namespace nyala
