// The client's time, and timers and callbacks that end with their owner.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "io/event_loop.h"
#include "io/lifetime.h"

namespace nyala::client_internal {

class Ticker;

/// Measures time while the loop can run. A blocking client suspends it between calls, so that no
/// timeout expires while a response waits unread in a socket.
class Scheduler {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(25);
  static constexpr Duration kMaxTickInterval = std::chrono::milliseconds(100);

  explicit Scheduler(EventLoop& loop) : loop_(loop) {}
  ~Scheduler();

  EventLoop& get_loop() const { return loop_; }
  MonotonicTime get_time() const;
  void suspend_time();
  void resume_time();
  /// Lets the interval of ticks follow the latency of recent requests, up to kMaxTickInterval. It
  /// is for one of thousands of clients on a machine, whose wakeups would otherwise grow with the
  /// overload that delays them.
  void enable_adaptive_ticks() { has_adaptive_ticks_ = true; }
  bool has_adaptive_ticks() const { return has_adaptive_ticks_; }
  Duration get_tick_interval() const { return tick_interval_; }
  /// Advances the next tick, for a change that requests must follow at once. The changes of
  /// kRequestedTickDelay share it.
  void request_tick();
  /// Runs `task` once the loop has handled the input that has arrived by now. On a busy loop,
  /// timers overtake that input, and so cannot tell that a server has sent nothing.
  void run_after_input(Task task);
  /// The input that arrived before this time has been handled. Each tick advances it.
  MonotonicTime get_input_time() const { return input_time_; }

 private:
  friend class Ticker;

  static constexpr Duration kRequestedTickDelay = std::chrono::microseconds(250);

  void schedule_tick();
  void run_tick();
  void record_latency(Duration latency);

  EventLoop& loop_;
  Duration suspended_duration_{};
  std::optional<MonotonicTime> suspension_time_;
  std::map<uint64_t, Ticker*> tickers_;
  uint64_t last_ticker_id_ = 0;
  TimerId tick_timer_;
  bool is_tick_requested_ = false;
  /// The tick waits for run_after_input, so ticks never starve the input.
  bool is_tick_due_ = false;
  MonotonicTime input_time_;
  bool has_adaptive_ticks_ = false;
  Duration tick_interval_ = kTickInterval;
  Lifetime lifetime_;
};

/// A one-shot timer in the scheduler's time. Its task may destroy it.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel_timer(); }

  /// Replaces a pending task.
  void start_timer(Duration delay, Task task);
  void cancel_timer();
  bool is_pending() const { return static_cast<bool>(timer_); }
  MonotonicTime get_deadline() const { return deadline_; }

 private:
  void handle_expiry();

  Scheduler& scheduler_;
  TimerId timer_;
  MonotonicTime deadline_;
  Task task_;
};

/// Calls `on_tick`, which may destroy the ticker, at every tick. All tickers share one timer,
/// so a short request costs no timer operation.
class Ticker {
 public:
  Ticker(Scheduler& scheduler, std::function<void()> on_tick);
  Ticker(const Ticker&) = delete;
  Ticker& operator=(const Ticker&) = delete;
  ~Ticker();

 private:
  friend class Scheduler;

  Scheduler& scheduler_;
  uint64_t id_;
  const MonotonicTime start_time_;
  std::function<void()> on_tick_;
};

/// Returns the delay before the next attempt of a request that has been failing for `elapsed`.
/// It is a small fraction of `elapsed`, so it adds little to any outage.
Duration get_retry_delay(Duration elapsed);

}  // namespace nyala::client_internal
