#include "cli/commands.h"

#include <CLI/CLI.hpp>

namespace nyala {

void set_command_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([action = std::move(action)] {
    if (const Result<void> result = action(); !result) {
      fmt::println(stderr, "nyala: {}", result.error());
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace nyala
