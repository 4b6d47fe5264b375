// Time, timers and threads. Servers and the client reach them only through these interfaces.
#pragma once

#include <chrono>
#include <functional>

#include "common/ids.h"

namespace nyala {

using Task = std::move_only_function<void()>;
using ProbeTask = std::move_only_function<void(Duration queue_time)>;
using TimerId = TaggedInteger<struct TimerIdTag>;

/// Runs tasks one at a time. Methods require the loop's thread unless they say otherwise.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  /// Thread-safe.
  virtual MonotonicTime get_monotonic_time() const = 0;
  /// Unix time, which may be wrong and may jump in both directions. Thread-safe.
  virtual std::chrono::microseconds get_wall_time() const = 0;

  /// Queues `task`, in FIFO order per calling thread. Thread-safe.
  virtual void post_task(Task task) = 0;
  /// Runs `task` after the events that are ready now and before the loop sleeps or writes its
  /// sockets: the point at which to flush a batch.
  virtual void defer_task(Task task) = 0;
  /// Runs `task` once the loop has handled the input that has reached the process by now.
  virtual void run_after_input(Task task);
  /// Costs no system call unless the timer is the earliest.
  virtual TimerId start_timer(Duration delay, Task task) = 0;
  /// Does nothing if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;
  /// Returns the longest CPU time that the loop has used without becoming idle, since the previous
  /// call. The first call starts the measurement.
  virtual Duration take_longest_busy_period() = 0;

  /// Runs the loop on the calling thread until `is_done` or `timeout`, and returns is_done().
  /// In simulation it runs the whole cluster. Must not be called from a task.
  virtual bool run_until(const std::function<bool()>& is_done, Duration timeout) = 0;
};

/// In descending order of priority. No class starves.
enum class TaskPriority : uint8_t { kWrite, kShortScan, kLongScan, kMaintenance };

/// A thread pool for CPU-bound work and blocking file operations. Thread-safe.
/// A task must never wait for another task: the simulator runs each to completion on one thread.
class Executor {
 public:
  virtual ~Executor() = default;

  virtual void submit_task(TaskPriority priority, Task task) = 0;
  /// Runs `task` before the queued tasks. Its argument is the time for which other tasks have
  /// occupied all threads of `priority`.
  virtual void submit_probe(TaskPriority priority, ProbeTask task) = 0;
  /// The number of foreground tasks that can run at once. Threads start on demand.
  virtual size_t get_thread_count() const = 0;
  /// The CPU time of the calling thread. Costs a system call. In simulation, every call adds 200
  /// microseconds.
  virtual Duration get_thread_cpu_time() const = 0;
  /// The CPU time of all threads of the process. Costs a system call.
  virtual Duration get_process_cpu_time() const = 0;
  /// The CPU time of the threads of `priority`. Costs a system call for each.
  virtual Duration get_pool_cpu_time(TaskPriority priority) const = 0;
};

}  // namespace nyala
