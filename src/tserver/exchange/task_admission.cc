#include "tserver/exchange/task_admission.h"

#include <algorithm>
#include <vector>

namespace nyala {

TaskAdmission::TaskAdmission(EventLoop& loop, QueryMemory& memory) : memory_(memory) {
  memory_.set_release_callback([&loop, admit_tasks = lifetime_.guard_callback([this] {
    this->admit_tasks();
  })] { loop.post_task(admit_tasks); });
}

Result<void> TaskAdmission::add_task(MonotonicTime query_start_time, WaitingTask task) {
  task.reservation_bytes = std::min(task.reservation_bytes, memory_.get_max_task_bytes());
  const auto is_full = [&] {
    return !waiting_tasks_.empty() &&
           (waiting_tasks_.size() >= kMaxWaitingCount ||
            request_bytes_ + task.request_bytes > memory_.get_limit_bytes() / 8);
  };
  // This drops the cancelled tasks.
  if (is_full()) admit_tasks();
  if (!task.is_repeated && is_full()) {
    std::shared_ptr<MemoryCharge> charge = try_reserve_memory(task, /*is_first=*/false);
    if (!charge) {
      return make_error(ErrorCode::kResourceExhausted,
                        "too many tasks wait for memory: task_count={} request_bytes={}",
                        waiting_tasks_.size(), request_bytes_);
    }
    task.start_task(std::move(charge));
    return {};
  }
  if (waiting_tasks_.empty()) {
    if (std::shared_ptr<MemoryCharge> charge = try_reserve_memory(task, /*is_first=*/true)) {
      task.start_task(std::move(charge));
      return {};
    }
  }
  request_bytes_ += task.request_bytes;
  waiting_tasks_.emplace(query_start_time, std::move(task));
  admit_tasks();
  return {};
}

void TaskAdmission::admit_tasks() {
  // Set first, so that a concurrent release either precedes the attempts or causes another call.
  memory_.set_has_waiting_tasks(true);
  std::vector<std::pair<WaitingTask, std::shared_ptr<MemoryCharge>>> admitted_tasks;
  for (auto entry = waiting_tasks_.begin(); entry != waiting_tasks_.end();) {
    WaitingTask& task = entry->second;
    const size_t request_bytes = task.request_bytes;
    if (!task.call_token.expired()) {
      std::shared_ptr<MemoryCharge> charge =
          try_reserve_memory(task, entry == waiting_tasks_.begin());
      if (!charge) {
        ++entry;
        continue;
      }
      admitted_tasks.emplace_back(std::move(task), std::move(charge));
    }
    request_bytes_ -= request_bytes;
    entry = waiting_tasks_.erase(entry);
  }
  memory_.set_has_waiting_tasks(!waiting_tasks_.empty());
  for (auto& [task, charge] : admitted_tasks) task.start_task(std::move(charge));
}

std::shared_ptr<MemoryCharge> TaskAdmission::try_reserve_memory(const WaitingTask& task,
                                                                bool is_first) {
  if (task.is_repeated && !is_first) return nullptr;
  auto charge = std::make_shared<MemoryCharge>(memory_, MemoryCharge::Kind::kTask);
  const size_t size_bytes = task.reservation_bytes;
  const bool is_reserved = (is_first && charge->try_reserve_bytes(size_bytes)) ||
                           (task.is_repeated ? charge->try_reserve_priority_bytes(size_bytes)
                                             : charge->try_reserve_excess_bytes(size_bytes));
  return is_reserved ? charge : nullptr;
}

}  // namespace nyala
