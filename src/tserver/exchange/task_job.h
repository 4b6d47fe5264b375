// Runs a task of a distributed query as a ReadJob.
#pragma once

#include <memory>

#include "tserver/exchange/output_store.h"
#include "tserver/read/read_job.h"

namespace nyala {

/// Shared by the tasks of one server.
struct TaskResources {
  SpillDirectory spill_directory;
  OutputStore outputs;
  TaskOutput::TotalBytes output_bytes = std::make_shared<std::atomic<size_t>>();
};

/// A request whose sources have been loaded.
struct LoadedTask {
  RunTaskRequest request;
  /// When the first task of its attempt arrived at this server.
  MonotonicTime attempt_start_time;
  std::vector<std::vector<RunSlice>> inputs;
  std::shared_ptr<TaskMemory> memory;
};

/// ReadInput::permit must be that of `task`. The job responds with a RunTaskResponse. It runs only
/// if `input` has no errors.
std::shared_ptr<ReadJob> create_task_job(ReadResources& resources, TaskResources& task_resources,
                                         ReadInput input, LoadedTask task);

}  // namespace nyala
