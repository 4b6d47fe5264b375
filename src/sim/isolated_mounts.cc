#include "sim/isolated_mounts.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace nyala::sim {

Result<void> IsolatedMounts::begin_operation(std::string_view name, Task late_effect) {
  const auto entry = mounts_.find(name);
  if (entry == mounts_.end()) return {};
  Mount& mount = entry->second;
  DiskWatchdog& watchdog = mount.watchdog;
  if (watchdog.get_state() != IsolationState::kActive) return make_suspension_error(name);
  // Only a poll ends a hang.
  if (!watchdog.has_pending_operation() && !faults_.is_hung(name)) return {};
  if (is_current_task_blocked()) return make_suspension_error(name);

  if (!watchdog.has_pending_operation()) schedule_poll(entry->first, mount);
  mount.pending_operations.emplace_back(watchdog.begin_operation(), std::move(late_effect));
  if (current_priority_) {
    mount.blocked_priorities.push_back(*current_priority_);
    blocking_mount_ = &mount;
  } else {
    spdlog::debug("the event loop waits for a hung mount: mount={}", name);
    while (watchdog.get_state() == IsolationState::kActive) watchdog.count_poll();
  }
  return make_suspension_error(name);
}

void IsolatedMounts::run_executor_task(TaskPriority priority, Task task) {
  size_t blocked_count = 0;
  for (const auto& [name, mount] : mounts_)
    blocked_count += std::ranges::count(mount.blocked_priorities, priority);
  if (blocked_count >= scheduler_.get_options().executor_thread_count) {
    queued_tasks_.emplace_back([this, priority, task = std::move(task)]() mutable {
      run_executor_task(priority, std::move(task));
    });
    return;
  }
  current_priority_ = priority;
  std::exchange(task, nullptr)();
  current_priority_.reset();
  blocking_mount_ = nullptr;
}

void IsolatedMounts::discard_tasks() {
  std::exchange(queued_tasks_, {});
  for (auto& [name, mount] : mounts_) std::exchange(mount.deferred_tasks, {});
}

void IsolatedMounts::schedule_poll(std::string_view name, Mount& mount) {
  scheduler_.schedule_event(process_, DiskWatchdog::kPollInterval,
                            [this, name, &mount] { poll_mount(name, mount); });
}

void IsolatedMounts::poll_mount(std::string_view name, Mount& mount) {
  if (faults_.is_hung(name)) {
    for (int count = faults_.should_repeat_poll() ? 25 : 1; count > 0; --count)
      mount.watchdog.count_poll();
    schedule_poll(name, mount);
    if (mount.watchdog.get_state() == IsolationState::kActive) return;
  } else {
    // Without a suspension, the callers have seen ordinary errors, which have no later effect.
    const bool is_suspended = mount.watchdog.get_state() != IsolationState::kActive;
    for (auto& [id, late_effect] : std::exchange(mount.pending_operations, {})) {
      if (is_suspended && late_effect) late_effect();
      mount.watchdog.end_operation(id);
    }
  }
  release_tasks(mount);
}

void IsolatedMounts::release_tasks(Mount& mount) {
  mount.blocked_priorities.clear();
  for (std::vector<Task>* tasks : {&mount.deferred_tasks, &queued_tasks_}) {
    for (Task& task : std::exchange(*tasks, {}))
      scheduler_.schedule_event(process_, {}, std::move(task));
  }
}

}  // namespace nyala::sim
