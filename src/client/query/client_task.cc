#include "client/query/client_task.h"

namespace nyala::client_internal {

ClientTask::ClientTask(EventLoop& loop, TaskDescription description, size_t memory_limit_bytes,
                       Callback<TaskOutputSummary> on_done)
    : loop_(loop), memory_limit_bytes_(memory_limit_bytes), on_done_(std::move(on_done)) {
  status_ = create_executor(std::move(description));
  schedule_steps();
}

Result<void> ClientTask::create_executor(TaskDescription description) {
  TaskInputs inputs;
  for (const TaskInput& input : description.inputs) {
    std::vector<RunSlice>& slices = inputs.runs.emplace_back();
    for (const SharedBytes& encoded : input.runs) {
      ASSIGN_OR_RETURN(RunPointer run, decode_run(encoded.get_view()));
      slices.push_back({std::move(run)});
    }
  }
  ASSIGN_OR_RETURN(executor_, TaskExecutor::create(std::move(description.plan), std::move(inputs),
                                                   {.memory_limit_bytes = memory_limit_bytes_}));
  return {};
}

Result<bool> ClientTask::run_steps() {
  constexpr size_t kMaxStepCount = 8;
  RETURN_IF_ERROR(status_);
  TaskProgress progress = TaskProgress::kRunnable;
  for (size_t step = 0; step < kMaxStepCount && progress != TaskProgress::kFinished; ++step) {
    ASSIGN_OR_RETURN(progress, executor_->run_step());
  }
  for (const RunPointer& run : executor_->take_runs()) {
    output_.row_count += run->get_row_count();
    output_.size_bytes += output_.runs.emplace_back(encode_run({run})).get_size();
  }
  if (output_.size_bytes <= memory_limit_bytes_) return progress == TaskProgress::kFinished;
  return make_error(ErrorCode::kLimitExceeded, "a task's output exceeds the client's {} bytes",
                    memory_limit_bytes_);
}

void ClientTask::schedule_steps() {
  loop_.post_task(lifetime_.guard_callback([this] {
    const Result<bool> is_finished = run_steps();
    if (!is_finished.value_or(true)) return schedule_steps();
    std::exchange(on_done_,
                  nullptr)(is_finished.transform([&](bool) { return std::move(output_); }));
  }));
}

}  // namespace nyala::client_internal
