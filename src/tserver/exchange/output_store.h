// Keeps the outputs of tasks until their client releases them or stops renewing them.
#pragma once

#include <map>
#include <memory>

#include "io/environment.h"
#include "tserver/exchange/task_output.h"

namespace nyala {

/// Thread ownership: the event loop.
class OutputStore {
 public:
  using OutputHandle = std::shared_ptr<const TaskOutput>;

  explicit OutputStore(Environment& environment) : environment_(environment) {}

  void add_output(AttemptId attempt_id, MonotonicTime attempt_start_time, TaskId task_id,
                  OutputHandle output);
  /// Returns the current time for an attempt without outputs.
  MonotonicTime get_start_time(AttemptId attempt_id) const;
  /// True if an output of the attempt has cost Permit::kMaxMediumCpuTime.
  bool has_heavy_output(AttemptId attempt_id) const;
  /// kNotFound if it has expired, or if the server has restarted.
  Result<OutputHandle> find_output(AttemptId attempt_id, TaskId task_id) const;
  void retain_outputs(const RetainOutputsRequest& request);

 private:
  struct Attempt {
    MonotonicTime start_time;
    std::map<TaskId, OutputHandle> outputs;
    TimerId expiry_timer;
  };

  void renew_attempt(AttemptId attempt_id, Attempt& attempt);
  void remove_attempt(AttemptId attempt_id);
  /// Freeing much memory or closing a large file would stall the loop.
  void destroy_output(OutputHandle output);

  Environment& environment_;
  std::map<AttemptId, Attempt> attempts_;
};

}  // namespace nyala
