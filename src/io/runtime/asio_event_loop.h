// The real EventLoop. Internal to src/io.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <optional>
#include <vector>

#include "io/event_loop.h"
#include "io/runtime/busy_period_meter.h"

namespace nyala {

/// One iteration runs the ready handlers, the due timers, the deferred tasks and then the socket
/// writes. Timers are kept here, because most are RPC timeouts that are cancelled within
/// milliseconds, and asio would reprogram the kernel's timer for them.
class AsioEventLoop final : public EventLoop {
 public:
  MonotonicTime get_monotonic_time() const override;
  std::chrono::microseconds get_wall_time() const override;
  void post_task(Task task) override;
  void defer_task(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  void run_after_input(Task task) override {
    input_barrier_ ? input_barrier_(std::move(task)) : EventLoop::run_after_input(std::move(task));
  }
  TimerId start_timer(Duration delay, Task task) override;
  void cancel_timer(TimerId timer) override;
  Duration take_longest_busy_period() override;
  bool run_until(const std::function<bool()>& is_done, Duration timeout) override;

  /// Runs `task` after the deferred tasks, which may still add frames to a socket.
  void defer_socket_write(Task task) { socket_writes_.push_back(std::move(task)); }
  /// Replaces run_after_input, for a network whose sockets belong to other threads.
  void set_input_barrier(std::function<void(Task)> barrier) { input_barrier_ = std::move(barrier); }
  /// Destroys the queued tasks and timers. The loop must not run again.
  void discard_tasks();
  asio::io_context& get_context() { return context_; }

 private:
  void run_ready_handlers();
  void run_due_timers();
  void run_posted_tasks();
  void finish_iteration();
  void sample_cpu_time(MonotonicTime now);
  /// Runs one handler, or returns within 1 ms of `deadline`.
  void wait_for_handler(MonotonicTime deadline);
  void arm_wakeup(MonotonicTime deadline);

  asio::io_context context_{1};
  asio::steady_timer wakeup_timer_{context_};
  MonotonicTime wakeup_time_ = MonotonicTime::max();

  absl::btree_map<std::pair<MonotonicTime, TimerId>, Task> timers_;
  absl::flat_hash_map<TimerId, MonotonicTime> timer_deadlines_;
  TimerId last_timer_;
  std::vector<Task> deferred_tasks_;
  std::vector<Task> socket_writes_;
  std::function<void(Task)> input_barrier_;
  std::optional<BusyPeriodMeter> busy_period_meter_;

  std::mutex posted_tasks_mutex_;
  std::vector<Task> posted_tasks_;  ///< Guarded. A handler is queued whenever it is not empty.
};

}  // namespace nyala
