#include "io/runtime/asio_event_loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "io/runtime/cpu_clock.h"

namespace nyala {
namespace {

/// Bounds the delay of timers and socket writes under continuous input.
constexpr Duration kMaxHandlerTime = std::chrono::microseconds(500);
/// The timeout of epoll_wait is in milliseconds, so a shorter wait uses a timer.
constexpr Duration kMinPollTimeout = std::chrono::milliseconds(2);
/// A longer wait may end 1 ms late, which saves a second wakeup and its timer.
constexpr Duration kMinInexactTimeout = std::chrono::milliseconds(20);
/// Keeps a deadline representable when a caller passes Duration::max().
constexpr Duration kMaxDelay = std::chrono::years(100);

void run_tasks(std::vector<Task>& tasks) {
  // A task may append to `tasks`, which moves the elements.
  for (size_t index = 0; index < tasks.size(); ++index) std::exchange(tasks[index], nullptr)();
  tasks.clear();
}

}  // namespace

MonotonicTime AsioEventLoop::get_monotonic_time() const { return std::chrono::steady_clock::now(); }

std::chrono::microseconds AsioEventLoop::get_wall_time() const {
  return std::chrono::duration_cast<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

void AsioEventLoop::post_task(Task task) {
  {
    const std::lock_guard lock(posted_tasks_mutex_);
    posted_tasks_.push_back(std::move(task));
    if (posted_tasks_.size() > 1) return;
  }
  asio::post(context_, [this] { run_posted_tasks(); });
}

TimerId AsioEventLoop::start_timer(Duration delay, Task task) {
  const MonotonicTime deadline = get_monotonic_time() + std::min(delay, kMaxDelay);
  timers_.emplace(std::pair(deadline, ++last_timer_), std::move(task));
  timer_deadlines_.emplace(last_timer_, deadline);
  return last_timer_;
}

void AsioEventLoop::cancel_timer(TimerId timer) {
  // The task is destroyed after the maps are consistent, since its destructor may cancel timers.
  if (const auto node = timer_deadlines_.extract(timer)) timers_.extract({node.mapped(), timer});
}

Duration AsioEventLoop::take_longest_busy_period() {
  BusyPeriodMeter& meter = busy_period_meter_ ? *busy_period_meter_ : busy_period_meter_.emplace();
  sample_cpu_time(get_monotonic_time());
  return meter.take_longest_period();
}

void AsioEventLoop::sample_cpu_time(MonotonicTime now) {
  if (busy_period_meter_ && busy_period_meter_->is_sample_due(now)) {
    busy_period_meter_->add_sample(now, read_cpu_clock(CLOCK_THREAD_CPUTIME_ID));
  }
}

bool AsioEventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const auto work_guard = asio::make_work_guard(context_);
  context_.restart();
  const MonotonicTime deadline = get_monotonic_time() + std::min(timeout, kMaxDelay);
  finish_iteration();
  while (!is_done()) {
    wait_for_handler(timers_.empty() ? deadline : std::min(deadline, timers_.begin()->first.first));
    // Input precedes timers, so that a process that was paused reads its replies before it times
    // out.
    run_ready_handlers();
    run_due_timers();
    finish_iteration();
    const MonotonicTime now = get_monotonic_time();
    sample_cpu_time(now);
    if (now >= deadline) return is_done();
  }
  return true;
}

void AsioEventLoop::discard_tasks() {
  timer_deadlines_.clear();
  std::exchange(timers_, {});
  std::exchange(deferred_tasks_, {});
  std::exchange(socket_writes_, {});
  std::vector<Task> tasks;
  const std::lock_guard lock(posted_tasks_mutex_);
  tasks.swap(posted_tasks_);
}

void AsioEventLoop::run_ready_handlers() {
  const MonotonicTime end_time = get_monotonic_time() + kMaxHandlerTime;
  while (context_.poll_one() != 0 && get_monotonic_time() < end_time) {
  }
}

void AsioEventLoop::run_due_timers() {
  const MonotonicTime now = get_monotonic_time();
  while (!timers_.empty() && timers_.begin()->first.first <= now) {
    auto node = timers_.extract(timers_.begin());
    timer_deadlines_.erase(node.key().second);
    node.mapped()();
  }
}

void AsioEventLoop::run_posted_tasks() {
  std::vector<Task> tasks;
  {
    const std::lock_guard lock(posted_tasks_mutex_);
    tasks.swap(posted_tasks_);
  }
  run_tasks(tasks);
}

void AsioEventLoop::finish_iteration() {
  while (!deferred_tasks_.empty() || !socket_writes_.empty()) {
    run_tasks(deferred_tasks_);
    run_tasks(socket_writes_);
  }
}

void AsioEventLoop::wait_for_handler(MonotonicTime deadline) {
  const Duration delay = deadline - get_monotonic_time();
  if (delay >= kMinInexactTimeout) {
    context_.run_one_for(delay);
  } else if (delay >= kMinPollTimeout) {
    // Unlike the timer, this timeout needs no system call and ends with the wait. It is rounded up.
    context_.run_one_for(delay - std::chrono::milliseconds(1));
  } else if (delay > Duration::zero()) {
    arm_wakeup(deadline);
    context_.run_one();
  }
}

void AsioEventLoop::arm_wakeup(MonotonicTime deadline) {
  // A wakeup that is too early is harmless and cheaper than a system call per iteration.
  if (wakeup_time_ <= deadline) return;
  wakeup_time_ = deadline;
  wakeup_timer_.expires_at(deadline);
  wakeup_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) wakeup_time_ = MonotonicTime::max();
  });
}

}  // namespace nyala
