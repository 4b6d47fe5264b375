// A FIFO thread pool whose threads start on demand.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "io/event_loop.h"

namespace nyala {

/// Asks the kernel to let the calling thread preempt CPU-bound ones when it wakes, without giving
/// it a greater share of the CPU. Has an effect from Linux 6.12. See journal/io-layer.md.
void request_short_time_slice();

/// Thread-safe. Its threads block every signal.
class ThreadPool {
 public:
  /// `priority` selects the threads' scheduling attributes, so the kernel ranks the pools.
  ThreadPool(std::string name, size_t max_thread_count, TaskPriority priority)
      : name_(std::move(name)), max_thread_count_(max_thread_count), priority_(priority) {}
  ~ThreadPool() { stop_threads(); }

  /// Discards `task` after stop_threads.
  void submit_task(Task task);
  /// Waits for running tasks and discards queued ones.
  void stop_threads();

 private:
  struct Worker {
    std::thread thread;
    std::condition_variable wakeup;
    bool is_idle = false;
  };

  void start_worker();
  void run_worker(Worker& worker);

  const std::string name_;
  const size_t max_thread_count_;
  const TaskPriority priority_;

  std::mutex mutex_;  ///< Guards the members below.
  std::deque<Task> tasks_;
  std::deque<Worker> workers_;
  std::vector<Worker*> idle_workers_;  ///< A stack: the most recent worker has the warmest cache.
  bool is_stopped_ = false;
};

}  // namespace nyala
