#include "tserver/read/read_queue.h"

#include <algorithm>
#include <tuple>

namespace nyala {

bool ReadQueue::is_later(const QueuedTask& left, const QueuedTask& right) {
  return std::tie(left.due_time, left.sequence) > std::tie(right.due_time, right.sequence);
}

void ReadQueue::submit_task(MonotonicTime due_time, Task task) {
  ++task_count_;
  {
    const std::scoped_lock lock(mutex_);
    tasks_.emplace_back(due_time, ++last_sequence_, std::move(task));
    std::ranges::push_heap(tasks_, is_later);
    waiting_count_ = tasks_.size();
  }
  executor_.submit_task(priority_, [this] {
    take_first_task()();
    --task_count_;
  });
}

Task ReadQueue::take_first_task() {
  const std::scoped_lock lock(mutex_);
  std::ranges::pop_heap(tasks_, is_later);
  Task task = std::move(tasks_.back().task);
  tasks_.pop_back();
  waiting_count_ = tasks_.size();
  return task;
}

}  // namespace nyala
