// Starts, finds and stops the server processes of a local cluster.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace nyala {

/// A process that is identified by its ID and start time, so that a reused ID is never signalled.
class ServerProcess {
 public:
  /// Runs `arguments` in a session of its own, with its output appended to `log_path`, and records
  /// it in `pid_path`.
  static Result<ServerProcess> spawn_process(std::vector<std::string> arguments,
                                             const std::filesystem::path& log_path,
                                             const std::filesystem::path& pid_path);
  /// Returns the process in `pid_path` if it is running. A copy of the file refers to no process.
  static std::optional<ServerProcess> find_process(const std::filesystem::path& pid_path);

  int get_pid() const { return pid_; }
  /// False once every thread has exited, and so released the process's ports and locks.
  bool is_running() const;
  bool is_paused() const;
  /// Sends SIGKILL if `is_forced`, and otherwise SIGTERM. Also resumes a paused process.
  void request_exit(bool is_forced) const;

 private:
  ServerProcess(int pid, std::string start_time) : pid_(pid), start_time_(std::move(start_time)) {}

  int pid_;
  std::string start_time_;
};

/// Stops the processes concurrently. One that is still running after a timeout is killed.
Result<void> stop_processes(const std::vector<ServerProcess>& processes, bool is_forced);

}  // namespace nyala
