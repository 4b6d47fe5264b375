#include "cli/child_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "cli/polling.h"

namespace nyala {

Result<void> run_child_process(std::vector<std::string> arguments,
                               const std::function<bool()>& is_interrupted) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {}: {}", arguments[0], std::strerror(error));
  }
  int status = 0;
  bool is_killed = false;
  poll_until(std::chrono::nanoseconds::max(), [&] {
    if (waitpid(pid, &status, WNOHANG) != 0) return true;
    if (is_interrupted()) is_killed = kill(pid, SIGKILL) == 0;
    return false;
  });
  if (status == 0) return {};
  return make_error(is_killed ? ErrorCode::kCancelled : ErrorCode::kUnavailable,
                    "{} failed: wait_status={}", arguments[0], status);
}

}  // namespace nyala
