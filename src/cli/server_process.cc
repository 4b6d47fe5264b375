#include "cli/server_process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>

#include "cli/polling.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kGracefulExitTimeout = 15s;
constexpr auto kForcedExitTimeout = 60s;

struct ProcessStatus {
  char state = 'X';
  bool has_other_threads = false;
  /// Unique among all processes with this ID, across reboots.
  std::string start_time;
};

std::string read_first_line(const fs::path& path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

ProcessStatus read_process_status(int pid) {
  // See proc_pid_stat(5). The fields after the parenthesized command name start at number 3.
  constexpr size_t kThreadCountIndex = 20 - 3;
  constexpr size_t kStartTimeIndex = 22 - 3;
  static const std::string boot_id = read_first_line("/proc/sys/kernel/random/boot_id");
  const std::string line = read_first_line(fmt::format("/proc/{}/stat", pid));
  const std::vector<std::string_view> fields =
      absl::StrSplit(std::string_view(line).substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeIndex) return {};
  return {fields[0][0], fields[kThreadCountIndex] != "1",
          fmt::format("{}/{}", boot_id, fields[kStartTimeIndex])};
}

ino_t get_inode(const fs::path& path) {
  struct stat status{};
  stat(path.c_str(), &status);
  return status.st_ino;
}

/// A daemon must not keep a pipe or a lock of its caller open.
void close_inherited_descriptors(posix_spawn_file_actions_t& actions) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd", error)) {
    int descriptor = 0;
    if (absl::SimpleAtoi(entry.path().filename().string(), &descriptor) &&
        descriptor > STDERR_FILENO) {
      posix_spawn_file_actions_addclose(&actions, descriptor);
    }
  }
}

}  // namespace

Result<ServerProcess> ServerProcess::spawn_process(std::vector<std::string> arguments,
                                                   const fs::path& log_path,
                                                   const fs::path& pid_path) {
  std::ofstream pid_file(pid_path);
  if (!pid_file) {
    return make_error(ErrorCode::kIoError, "cannot write {}: {}", pid_path.string(),
                      std::strerror(errno));
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  close_inherited_descriptors(actions);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);

  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  if (error != 0) {
    return make_error(ErrorCode::kIoError, "cannot run {}: {}", arguments[0], std::strerror(error));
  }
  const ServerProcess process(pid, read_process_status(pid).start_time);
  pid_file << pid << ' ' << process.start_time_ << ' ' << get_inode(pid_path) << std::endl;
  if (pid_file) return process;
  process.request_exit(/*is_forced=*/true);
  return make_error(ErrorCode::kIoError, "cannot write {}", pid_path.string());
}

std::optional<ServerProcess> ServerProcess::find_process(const fs::path& pid_path) {
  ServerProcess process(0, {});
  ino_t inode = 0;
  std::ifstream(pid_path) >> process.pid_ >> process.start_time_ >> inode;
  if (process.pid_ <= 0 || inode != get_inode(pid_path) || !process.is_running()) return {};
  return process;
}

bool ServerProcess::is_running() const {
  const ProcessStatus status = read_process_status(pid_);
  if (status.start_time != start_time_ || status.state == 'X') return false;
  if (status.state != 'Z' || status.has_other_threads) return true;
  waitpid(pid_, nullptr, WNOHANG);
  return false;
}

bool ServerProcess::is_paused() const { return read_process_status(pid_).state == 'T'; }

void ServerProcess::request_exit(bool is_forced) const {
  if (!is_running()) return;
  kill(pid_, is_forced ? SIGKILL : SIGTERM);
  kill(pid_, SIGCONT);
}

Result<void> stop_processes(const std::vector<ServerProcess>& processes, bool is_forced) {
  for (const ServerProcess& process : processes) process.request_exit(is_forced);
  if (poll_until(is_forced ? kForcedExitTimeout : kGracefulExitTimeout,
                 [&] { return std::ranges::none_of(processes, &ServerProcess::is_running); })) {
    return {};
  }
  if (!is_forced) return stop_processes(processes, /*is_forced=*/true);
  return make_error(ErrorCode::kTimedOut, "a process is still running {} s after SIGKILL",
                    kForcedExitTimeout.count());
}

}  // namespace nyala
