// Orders the tasks of a server's reads, which the executor would run in order of submission.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "io/event_loop.h"

namespace nyala {

/// Runs the task with the earliest due time first, within one TaskPriority. Thread-safe.
class ReadQueue {
 public:
  /// `get_thread_limit` returns how many tasks may run at a time, at least 1. It runs on any
  /// thread, when a task is submitted or ends. If it is null, only the executor limits them.
  ReadQueue(Executor& executor, TaskPriority priority,
            std::function<size_t()> get_thread_limit = nullptr)
      : executor_(executor), priority_(priority), get_thread_limit_(std::move(get_thread_limit)) {}

  void submit_task(MonotonicTime due_time, Task task);
  /// The tasks that wait for a thread.
  size_t get_waiting_count() const { return waiting_count_; }
  /// The threads that it may use and for which there is no task.
  size_t count_idle_threads() const;
  /// The same, plus those of the tasks that are due after `due_time`.
  size_t count_available_threads(MonotonicTime due_time);

 private:
  struct QueuedTask {
    MonotonicTime due_time;
    /// Orders equal due times.
    uint64_t sequence = 0;
    Task task;
  };

  static bool is_later(const QueuedTask& left, const QueuedTask& right);
  /// Passes as many tasks to the executor as the limit allows, and releases `lock`.
  void dispatch_tasks(std::unique_lock<std::mutex> lock);
  void run_first_task();
  QueuedTask take_first_task();

  Executor& executor_;
  const TaskPriority priority_;
  const std::function<size_t()> get_thread_limit_;
  std::atomic<size_t> waiting_count_ = 0;
  /// The waiting and the running tasks.
  std::atomic<size_t> task_count_ = 0;
  std::mutex mutex_;
  /// A heap. Guarded by mutex_.
  std::vector<QueuedTask> tasks_;
  /// Of the running tasks. Guarded by mutex_.
  std::vector<MonotonicTime> running_due_times_;
  /// The tasks that the executor has, waiting or running. Guarded by mutex_.
  size_t dispatched_count_ = 0;
  uint64_t last_sequence_ = 0;  ///< Guarded by mutex_.
};

}  // namespace nyala
