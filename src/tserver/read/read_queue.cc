#include "tserver/read/read_queue.h"

#include <algorithm>
#include <tuple>

#include "io/read_limiter.h"

namespace nyala {

bool ReadQueue::is_later(const QueuedTask& left, const QueuedTask& right) {
  return std::tie(left.due_time, left.sequence) > std::tie(right.due_time, right.sequence);
}

size_t ReadQueue::count_idle_threads() const {
  const size_t limit = get_thread_limit_ ? get_thread_limit_() : executor_.get_thread_count();
  return limit - std::min(limit, task_count_.load());
}

size_t ReadQueue::count_available_threads(MonotonicTime due_time) {
  const size_t limit = get_thread_limit_ ? get_thread_limit_() : executor_.get_thread_count();
  const auto is_due = [&](MonotonicTime time) { return time <= due_time; };
  const std::scoped_lock lock(mutex_);
  const size_t due_count = std::ranges::count_if(running_due_times_, is_due) +
                           std::ranges::count_if(tasks_, is_due, &QueuedTask::due_time);
  return limit - std::min(limit, due_count);
}

void ReadQueue::submit_task(MonotonicTime due_time, Task task) {
  std::unique_lock lock(mutex_);
  tasks_.emplace_back(due_time, ++last_sequence_, std::move(task));
  std::ranges::push_heap(tasks_, is_later);
  waiting_count_ = tasks_.size();
  ++task_count_;
  dispatch_tasks(std::move(lock));
}

void ReadQueue::dispatch_tasks(std::unique_lock<std::mutex> lock) {
  const size_t target_count =
      std::min(task_count_.load(), get_thread_limit_ ? get_thread_limit_() : SIZE_MAX);
  size_t added_count = target_count - std::min(target_count, dispatched_count_);
  dispatched_count_ += added_count;
  lock.unlock();
  for (; added_count > 0; --added_count) {
    executor_.submit_task(priority_, [this] { run_first_task(); });
  }
}

void ReadQueue::run_first_task() {
  QueuedTask queued = take_first_task();
  {
    const ScopedReadDueTime scope(queued.due_time);
    std::exchange(queued.task, nullptr)();
  }
  std::unique_lock lock(mutex_);
  running_due_times_.erase(std::ranges::find(running_due_times_, queued.due_time));
  --task_count_;
  --dispatched_count_;
  dispatch_tasks(std::move(lock));
}

ReadQueue::QueuedTask ReadQueue::take_first_task() {
  const std::scoped_lock lock(mutex_);
  std::ranges::pop_heap(tasks_, is_later);
  QueuedTask task = std::move(tasks_.back());
  running_due_times_.push_back(task.due_time);
  tasks_.pop_back();
  waiting_count_ = tasks_.size();
  return task;
}

}  // namespace nyala
