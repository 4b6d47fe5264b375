#include "cli/commands.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <exception>

namespace nyala {
namespace {

std::vector<char*> cleanup_arguments;

/// Any thread, Arrow's too, can be rejected a thread, memory or a descriptor. Unwinding would free
/// what the others still use, and every command tolerates an abrupt end.
[[noreturn]] void exit_for_exception() {
  try {
    if (const std::exception_ptr exception = std::current_exception())
      std::rethrow_exception(exception);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "nyala: %s; check the limits on threads, memory and open files\n",
                 error.what());
    if (!cleanup_arguments.empty()) execv("/proc/self/exe", cleanup_arguments.data());
    std::_Exit(1);
  }
  std::abort();
}

}  // namespace

void set_cleanup_command(std::vector<char*> arguments) {
  cleanup_arguments = std::move(arguments);
  cleanup_arguments.push_back(nullptr);
}

void set_command_action(CLI::App& command, std::function<Result<void>()> action) {
  command.callback([action = std::move(action)] {
    std::set_terminate(exit_for_exception);
    if (const Result<void> result = action(); !result) {
      fmt::println(stderr, "nyala: {}", result.error());
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace nyala
