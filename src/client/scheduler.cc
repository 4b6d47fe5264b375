#include "client/scheduler.h"

#include <algorithm>

namespace nyala::client_internal {

using namespace std::chrono_literals;

Scheduler::~Scheduler() {
  if (tick_timer_) loop_.cancel_timer(tick_timer_);
}

MonotonicTime Scheduler::get_time() const {
  return (suspension_time_ ? *suspension_time_ : loop_.get_monotonic_time()) - suspended_duration_;
}

void Scheduler::suspend_time() {
  if (!suspension_time_) suspension_time_ = loop_.get_monotonic_time();
}

void Scheduler::resume_time() {
  if (!suspension_time_) return;
  suspended_duration_ += loop_.get_monotonic_time() - *suspension_time_;
  suspension_time_.reset();
}

void Scheduler::run_after_input(Task task) {
  loop_.run_after_input(
      lifetime_.guard_callback([this, start_time = get_time(), task = std::move(task)] mutable {
        input_time_ = std::max(input_time_, start_time);
        task();
      }));
}

void Scheduler::schedule_tick() {
  if (tick_timer_ || is_tick_due_ || tickers_.empty()) return;
  tick_timer_ =
      loop_.start_timer(is_tick_requested_ ? kRequestedTickDelay : tick_interval_, [this] {
        tick_timer_ = {};
        is_tick_due_ = true;
        run_after_input([this] { run_tick(); });
      });
}

void Scheduler::request_tick() {
  if (tickers_.empty() || std::exchange(is_tick_requested_, true)) return;
  if (tick_timer_) loop_.cancel_timer(std::exchange(tick_timer_, {}));
  schedule_tick();
}

void Scheduler::run_tick() {
  is_tick_due_ = is_tick_requested_ = false;
  const uint64_t last_id = last_ticker_id_;
  for (auto next = tickers_.begin(); next != tickers_.end() && next->first <= last_id;) {
    const uint64_t id = next->first;
    const auto on_tick = next->second->on_tick_;  // The call may destroy the ticker.
    on_tick();
    next = tickers_.upper_bound(id);
  }
  schedule_tick();
}

// One slow request, as in a failover, only doubles the interval.
void Scheduler::record_latency(Duration latency) {
  tick_interval_ =
      std::clamp(latency, kTickInterval, std::min(2 * tick_interval_, kMaxTickInterval));
}

void Timer::start_timer(Duration delay, Task task) {
  cancel_timer();
  deadline_ = scheduler_.get_time() + delay;
  task_ = std::move(task);
  timer_ = scheduler_.get_loop().start_timer(delay, [this] { handle_expiry(); });
}

void Timer::cancel_timer() {
  if (timer_) scheduler_.get_loop().cancel_timer(std::exchange(timer_, {}));
}

void Timer::handle_expiry() {
  timer_ = {};
  Task task = std::move(task_);
  const Duration remaining = deadline_ - scheduler_.get_time();
  if (remaining > 0s) return start_timer(remaining, std::move(task));
  task();
}

Ticker::Ticker(Scheduler& scheduler, std::function<void()> on_tick)
    : scheduler_(scheduler),
      id_(++scheduler.last_ticker_id_),
      start_time_(scheduler.has_adaptive_ticks_ ? scheduler.get_time() : MonotonicTime()),
      on_tick_(std::move(on_tick)) {
  scheduler_.tickers_.emplace_hint(scheduler_.tickers_.end(), id_, this);
  scheduler_.schedule_tick();
}

Ticker::~Ticker() {
  scheduler_.tickers_.erase(id_);
  if (!scheduler_.has_adaptive_ticks_) return;
  scheduler_.record_latency(scheduler_.get_time() - start_time_);
  // The client is idle, and its next request must not wake for this one's tick.
  if (scheduler_.tickers_.empty() && scheduler_.tick_timer_) {
    scheduler_.loop_.cancel_timer(std::exchange(scheduler_.tick_timer_, {}));
  }
}

Duration get_retry_delay(Duration elapsed) { return std::clamp<Duration>(elapsed / 8, 2ms, 100ms); }

}  // namespace nyala::client_internal
