// Long tasks that run in any order on a fixed number of threads.
#pragma once

#include <functional>
#include <stop_token>

#include "common/result.h"

namespace nyala {

/// Runs the task with that index.
using TaskRunner = std::move_only_function<Result<void>(size_t index)>;

/// Starts the tasks in the order of their indexes. Each thread calls `create_runner` once, with a
/// token that is set after the first error. Meanwhile, the calling thread calls `poll_state` with
/// the finished fraction every 20 ms. Returns the first error of any of them, once all threads have
/// ended.
Result<void> run_parallel_tasks(size_t task_count, size_t thread_count,
                                const std::function<TaskRunner(std::stop_token)>& create_runner,
                                const std::function<Result<void>(double)>& poll_state);

/// Returns kCancelled if `token` is set.
inline Result<void> check_stop_token(const std::stop_token& token) {
  if (!token.stop_requested()) return {};
  return make_error(ErrorCode::kCancelled, "another task has failed");
}

}  // namespace nyala
