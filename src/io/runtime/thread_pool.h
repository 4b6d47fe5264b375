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

/// Thread-safe. Its threads block every signal.
class ThreadPool {
 public:
  /// `niceness` is added to the process's, so the kernel ranks pools across processes.
  ThreadPool(std::string name, size_t max_thread_count, int niceness)
      : name_(std::move(name)), max_thread_count_(max_thread_count), niceness_(niceness) {}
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
  const int niceness_;

  std::mutex mutex_;  ///< Guards the members below.
  std::deque<Task> tasks_;
  std::deque<Worker> workers_;
  std::vector<Worker*> idle_workers_;  ///< A stack: the most recent worker has the warmest cache.
  bool is_stopped_ = false;
};

}  // namespace nyala
