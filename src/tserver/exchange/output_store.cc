#include "tserver/exchange/output_store.h"

#include <algorithm>

namespace nyala {

void OutputStore::add_output(AttemptId attempt_id, MonotonicTime attempt_start_time, TaskId task_id,
                             OutputHandle output) {
  Attempt& attempt = attempts_.try_emplace(attempt_id, attempt_start_time).first->second;
  attempt.outputs.try_emplace(task_id, std::move(output));
  renew_attempt(attempt_id, attempt);
}

MonotonicTime OutputStore::get_start_time(AttemptId attempt_id) const {
  const auto attempt = attempts_.find(attempt_id);
  return attempt != attempts_.end() ? attempt->second.start_time
                                    : environment_.get_loop().get_monotonic_time();
}

bool OutputStore::has_heavy_output(AttemptId attempt_id) const {
  const auto attempt = attempts_.find(attempt_id);
  return attempt != attempts_.end() &&
         std::ranges::any_of(attempt->second.outputs, [](const auto& entry) {
           return entry.second->get_fetch_permit()->get_cpu_time() >= Permit::kMaxMediumCpuTime;
         });
}

Result<OutputStore::OutputHandle> OutputStore::find_output(AttemptId attempt_id,
                                                           TaskId task_id) const {
  if (const auto attempt = attempts_.find(attempt_id); attempt != attempts_.end()) {
    const auto& outputs = attempt->second.outputs;
    if (const auto output = outputs.find(task_id); output != outputs.end()) return output->second;
  }
  return make_error(ErrorCode::kNotFound, "the server has no output of task {}", task_id);
}

void OutputStore::retain_outputs(const RetainOutputsRequest& request) {
  const auto entry = attempts_.find(request.attempt_id);
  if (entry == attempts_.end()) return;
  Attempt& attempt = entry->second;
  for (const TaskId task_id : request.released_tasks) {
    if (auto output = attempt.outputs.extract(task_id)) destroy_output(std::move(output.mapped()));
  }
  if (request.is_finished || attempt.outputs.empty()) return remove_attempt(request.attempt_id);
  renew_attempt(request.attempt_id, attempt);
}

void OutputStore::renew_attempt(AttemptId attempt_id, Attempt& attempt) {
  EventLoop& loop = environment_.get_loop();
  if (attempt.expiry_timer) loop.cancel_timer(attempt.expiry_timer);
  attempt.expiry_timer =
      loop.start_timer(kOutputRetention, [this, attempt_id] { remove_attempt(attempt_id); });
}

void OutputStore::remove_attempt(AttemptId attempt_id) {
  Attempt attempt = std::move(attempts_.extract(attempt_id).mapped());
  environment_.get_loop().cancel_timer(attempt.expiry_timer);
  for (auto& [task_id, output] : attempt.outputs) destroy_output(std::move(output));
}

void OutputStore::destroy_output(OutputHandle output) {
  environment_.get_executor().submit_task(TaskPriority::kLongScan,
                                          [output = std::move(output)] mutable { output.reset(); });
}

}  // namespace nyala
