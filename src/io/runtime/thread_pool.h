// A FIFO thread pool whose threads start on demand.
#pragma once

#include <condition_variable>
#include <ctime>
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
  /// See Executor::submit_probe.
  void submit_probe(ProbeTask task);
  /// Returns the sum over its threads, or zero after stop_threads.
  Duration read_cpu_time() const;
  /// Waits for running tasks and discards queued ones.
  void stop_threads();

 private:
  struct Worker {
    std::thread thread;
    clockid_t cpu_clock_id{};
    std::condition_variable wakeup;
    bool is_idle = false;
  };

  /// Wakes or starts a thread for the task that was just queued.
  void dispatch_task(std::unique_lock<std::mutex> lock);
  void start_worker();
  void run_worker(Worker& worker);

  const std::string name_;
  const size_t max_thread_count_;
  const int niceness_;

  mutable std::mutex mutex_;  ///< Guards the members below.
  std::deque<Task> tasks_;
  std::deque<Worker> workers_;
  std::vector<Worker*> idle_workers_;  ///< A stack: the most recent worker has the warmest cache.
  bool is_stopped_ = false;
};

}  // namespace nyala
