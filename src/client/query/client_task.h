// A task of a query that is too small to be worth a round trip.
#pragma once

#include <memory>

#include "client/operation.h"
#include "client/query/stage_tasks.h"
#include "exec/query/task_executor.h"
#include "io/event_loop.h"
#include "io/lifetime.h"

namespace nyala::client_internal {

/// Runs on the event loop, and yields to other events between steps. Destroying it cancels it.
class ClientTask {
 public:
  /// Requires a task without tables or sources. `on_done` never runs inside this call, and may
  /// destroy the object.
  ClientTask(EventLoop& loop, TaskDescription description, size_t memory_limit_bytes,
             Callback<TaskOutputSummary> on_done);

 private:
  Result<void> create_executor(TaskDescription description);
  /// Returns true if the task has finished.
  Result<bool> run_steps();
  void schedule_steps();

  EventLoop& loop_;
  const size_t memory_limit_bytes_;
  Callback<TaskOutputSummary> on_done_;
  Result<void> status_;
  std::unique_ptr<TaskExecutor> executor_;
  TaskOutputSummary output_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
