#include "tserver/permit/work_scheduler.h"

#include <utility>

namespace nyala {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(10);
/// Without a light read for this long, heavy work may use all threads.
constexpr Duration kLightReadInterval = std::chrono::seconds(1);
/// Light reads are frequent if this many have ended within that interval.
constexpr size_t kFrequentReadCount = 8;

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
  if (has_recent_light_read()) {
    return submit_heavy_step({WorkKind::kBulkWrite}, environment_.get_loop().get_monotonic_time(),
                             std::move(step));
  }
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(step));
}

TrafficClass WorkScheduler::choose_traffic_class(bool is_heavy) const {
  const bool yields =
      is_heavy && light_times_.size() == kFrequentReadCount &&
      light_times_.front() > environment_.get_loop().get_monotonic_time() - kLightReadInterval;
  return yields ? TrafficClass::kBackground : TrafficClass::kNormal;
}

void WorkScheduler::record_light_read() {
  if (light_times_.size() == kFrequentReadCount) light_times_.pop_front();
  last_light_time_ = light_times_.emplace_back(environment_.get_loop().get_monotonic_time());
}

bool WorkScheduler::has_recent_light_read() const {
  return last_light_time_.load() >
         environment_.get_loop().get_monotonic_time() - kLightReadInterval;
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
