// Parallel tasks whose results are consumed in order.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <future>

#include "common/process/machine_resources.h"
#include "common/result.h"

namespace nyala {

/// Beyond this many, the thread that starts the tasks is the bottleneck.
inline size_t get_default_task_count() {
  static const size_t count = std::clamp<size_t>(get_available_cpu_count(), 2, 16);
  return count;
}

/// Runs each task on a thread of its own. All other work, including `consume`, runs on the owner's
/// thread. The destructor waits for the running tasks and discards their results.
template <class Output>
class OrderedTasks {
 public:
  using Consumer = std::function<Result<void>(Result<Output>)>;

  explicit OrderedTasks(Consumer consume, size_t max_task_count = get_default_task_count())
      : consume_(std::move(consume)), max_task_count_(max_task_count) {}

  /// First consumes the oldest result if `max_task_count` are pending, and returns its error.
  Result<void> start_task(std::move_only_function<Result<Output>()> task) {
    if (results_.size() == max_task_count_) RETURN_IF_ERROR(consume_oldest_result());
    results_.push_back(std::async(std::launch::async, std::move(task)));
    return {};
  }

  /// Consumes the pending results until the first error.
  Result<void> finish_tasks() {
    while (!results_.empty()) RETURN_IF_ERROR(consume_oldest_result());
    return {};
  }

 private:
  Result<void> consume_oldest_result() {
    Result<Output> result = results_.front().get();
    results_.pop_front();
    return consume_(std::move(result));
  }

  const Consumer consume_;
  const size_t max_task_count_;
  std::deque<std::future<Result<Output>>> results_;
};

}  // namespace nyala
