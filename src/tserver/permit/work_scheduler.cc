#include "tserver/permit/work_scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "io/heavy_work_governor.h"

namespace nyala {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(10);
/// Without a light read for this long, heavy work may use all threads.
constexpr Duration kLightReadInterval = std::chrono::seconds(1);
/// Bound the burst after a pause, and the pause after a long step.
constexpr std::chrono::duration<double> kMaxCredit = std::chrono::milliseconds(5);
constexpr std::chrono::duration<double> kMaxDebt = std::chrono::milliseconds(50);

}  // namespace

WorkScheduler::WorkScheduler(Environment& environment, size_t memory_limit_bytes,
                             std::function<void()> on_memory_growth)
    : environment_(environment),
      memory_(std::make_shared<MemoryPool>(environment.get_loop(), memory_limit_bytes,
                                           std::move(on_memory_growth))),
      light_queue_(environment, TaskPriority::kShortScan),
      heavy_queue_(environment, TaskPriority::kLongScan),
      budget_(environment.get_executor().get_thread_count()),
      sample_time_(environment.get_loop().get_monotonic_time()) {
  heavy_queue_.set_thread_limit(environment.get_executor().get_thread_count());
  environment.get_governor().export_metrics(environment.get_metrics());
}

void WorkScheduler::drop_work() {
  memory_->drop_reservations();
  light_queue_.drop_steps();
  heavy_queue_.drop_steps();
}

void WorkScheduler::submit_heavy_step(WorkGroup group, MonotonicTime due_time, Task step) {
  heavy_queue_.submit_step(group, due_time, std::move(step));
  if (is_update_scheduled_.exchange(true)) return;
  environment_.get_loop().post_task([this] { update_thread_limit(); });
}

void WorkScheduler::submit_bulk_write(Task step) {
  if (has_recent_light_read() || environment_.get_governor().is_active()) {
    return submit_heavy_step({WorkKind::kBulkWrite}, environment_.get_loop().get_monotonic_time(),
                             std::move(step));
  }
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(step));
}

void WorkScheduler::record_light_read(Duration queue_wait) {
  last_light_time_ = environment_.get_loop().get_monotonic_time();
  HeavyWorkGovernor& governor = environment_.get_governor();
  governor.record_light_request();
  governor.record_delay(DelaySignal::kQueueWait, queue_wait);
}

bool WorkScheduler::has_recent_light_read() const {
  return last_light_time_.load() >
         environment_.get_loop().get_monotonic_time() - kLightReadInterval;
}

void WorkScheduler::update_governed_limit(MonotonicTime now) {
  HeavyWorkGovernor& governor = environment_.get_governor();
  const Duration step_time = heavy_queue_.take_governed_time();
  governor.record_step_time(step_time);
  const double budget = governor.get_thread_budget();
  governed_credit_ += budget * (now - std::exchange(governed_sample_time_, now)) - step_time;
  governed_credit_ = std::clamp(governed_credit_, -kMaxDebt, kMaxCredit);
  heavy_queue_.set_governed_limit(
      static_cast<size_t>(governed_credit_.count() > 0 ? std::ceil(budget) : std::floor(budget)));
}

void WorkScheduler::update_thread_limit() {
  const Executor& executor = environment_.get_executor();
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  size_t thread_limit = executor.get_thread_count();
  if (has_recent_light_read()) {
    const auto take_increase = [](auto& previous, auto current) {
      return current - std::exchange(previous, current);
    };
    thread_limit = budget_.add_sample(
        {.elapsed_time = take_increase(sample_time_, now),
         .process_time = take_increase(process_time_, executor.get_process_cpu_time()),
         .heavy_time =
             take_increase(heavy_time_, executor.get_pool_cpu_time(TaskPriority::kLongScan)),
         .has_waiting_steps = heavy_queue_.get_waiting_count() != 0});
  }
  update_governed_limit(now);
  heavy_queue_.set_thread_limit(thread_limit);
  environment_.get_loop().start_timer(kUpdateInterval, [this] {
    // Cleared first, so that a concurrent submission is either counted here or schedules an update.
    is_update_scheduled_ = false;
    if (heavy_queue_.get_step_count() != 0 && !is_update_scheduled_.exchange(true)) {
      update_thread_limit();
    }
  });
}

}  // namespace nyala
