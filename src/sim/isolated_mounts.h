// The simulator's implementation of disk_isolation.h. Internal to src/sim.
#pragma once

#include <array>
#include <map>

#include "io/file/disk_watchdog.h"
#include "sim/scheduler.h"

namespace nyala::sim {

/// A task is atomic, so it cannot wait for a hung mount. Its operation fails at once instead, and
/// the task is *blocked* until the mount is suspended or works again: it occupies a thread of its
/// priority, and the tasks that it has posted or submitted since do not start.
class IsolatedMounts {
 public:
  struct Faults {
    std::function<bool(std::string_view mount)> is_hung;
    /// Makes a second count as many, so that short hangs reach every IsolationState too.
    std::function<bool()> should_repeat_poll;
  };

  IsolatedMounts(Scheduler& scheduler, std::shared_ptr<EventOwner> process, Faults faults)
      : scheduler_(scheduler), process_(std::move(process)), faults_(std::move(faults)) {}

  IsolatedDisk& isolate_mount(std::string_view name) { return mounts_[std::string(name)]; }
  bool is_empty() const { return mounts_.empty(); }

  /// Fails if the mount `name` is hung or suspended. If this operation is the one that the
  /// suspension abandons, `late_effect` runs when the mount works again.
  Result<void> begin_operation(std::string_view name, Task late_effect = nullptr);

  /// Runs a task of the executor, unless blocked tasks occupy all threads of `priority`.
  void run_executor_task(TaskPriority priority, Task task);
  bool is_current_task_blocked() const { return blocking_mount_ != nullptr; }
  /// Runs `task` once the current task, which must be blocked, is released.
  void defer_until_release(Task task) {
    blocking_mount_->deferred_tasks.push_back(std::move(task));
  }
  void discard_tasks();

 private:
  struct Mount final : IsolatedDisk {
    IsolationState poll_state() override { return watchdog.get_state(); }
    void resume_disk() override { watchdog.resume_disk(); }

    DiskWatchdog watchdog;
    std::vector<std::pair<DiskWatchdog::OperationId, Task>> pending_operations;
    /// One for each blocked task.
    std::vector<TaskPriority> blocked_priorities;
    std::vector<Task> deferred_tasks;
  };

  void schedule_poll(std::string_view name, Mount& mount);
  void poll_mount(std::string_view name, Mount& mount);
  void release_tasks(Mount& mount);

  Scheduler& scheduler_;
  const std::shared_ptr<EventOwner> process_;
  const Faults faults_;
  std::map<std::string, Mount, std::less<>> mounts_;
  /// They wait for a thread.
  std::vector<Task> queued_tasks_;
  /// Both are set only within a task of the executor.
  std::optional<TaskPriority> current_priority_;
  Mount* blocking_mount_ = nullptr;
};

}  // namespace nyala::sim
