// The memory of the tasks and outputs of distributed queries.
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>

#include "tserver/permit/permit.h"

namespace nyala {

/// A heavy query has many tasks, of which few would reach the default.
inline constexpr Duration kMaxLightTaskCpuTime = std::chrono::milliseconds(2);

/// The limit on the resident outputs together, and on the fetched inputs and the state of one task.
inline size_t get_max_task_bytes(const WorkScheduler& scheduler) {
  return scheduler.get_memory().get_limit_bytes() / 4;
}

/// The inputs and the state of one run of a task, which count toward its permit. Thread-safe.
class TaskMemory {
 public:
  TaskMemory(WorkScheduler& scheduler, PermitOptions options, size_t group_limit_bytes = SIZE_MAX)
      : permit_(std::make_shared<Permit>(scheduler, std::move(options))),
        limit_bytes_(std::min(get_max_task_bytes(scheduler), group_limit_bytes)) {}

  const std::shared_ptr<Permit>& get_permit() const { return permit_; }
  size_t get_limit_bytes() const { return limit_bytes_; }
  size_t get_bytes() const { return size_bytes_; }
  /// Errors: kLimitExceeded if the task is too large by itself, and that of Permit::check_memory.
  Result<void> add_bytes(size_t size_bytes);
  void remove_bytes(size_t size_bytes);

 private:
  const std::shared_ptr<Permit> permit_;
  const size_t limit_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
};

}  // namespace nyala
