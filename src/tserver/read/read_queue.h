// Orders the tasks of a server's reads, which the executor would run in order of submission.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "io/event_loop.h"

namespace nyala {

/// Runs the task with the earliest due time first, within one TaskPriority. Thread-safe.
class ReadQueue {
 public:
  ReadQueue(Executor& executor, TaskPriority priority) : executor_(executor), priority_(priority) {}

  void submit_task(MonotonicTime due_time, Task task);
  /// The tasks that wait for a thread.
  size_t get_waiting_count() const { return waiting_count_; }
  /// Those and the running ones.
  size_t get_task_count() const { return task_count_; }

 private:
  struct QueuedTask {
    MonotonicTime due_time;
    /// Orders equal due times.
    uint64_t sequence = 0;
    Task task;
  };

  static bool is_later(const QueuedTask& left, const QueuedTask& right);
  Task take_first_task();

  Executor& executor_;
  const TaskPriority priority_;
  std::atomic<size_t> waiting_count_ = 0;
  std::atomic<size_t> task_count_ = 0;
  std::mutex mutex_;
  /// A heap. The executor has one task for each element. Guarded by mutex_.
  std::vector<QueuedTask> tasks_;
  uint64_t last_sequence_ = 0;  ///< Guarded by mutex_.
};

}  // namespace nyala
