#include "sim/scheduler.h"

#include <algorithm>
#include <ctime>

namespace nyala::sim {
namespace {

constexpr Duration kMaxDelay = std::chrono::years(100);

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Duration Scheduler::draw_delay(Duration maximum) {
  return maximum - Duration(random_.draw_below(maximum.count() * 9 / 10 + 1));
}

uint64_t Scheduler::schedule_event(const std::shared_ptr<EventOwner>& owner, Duration delay,
                                   Task task) {
  return add_event({now_ + std::clamp(delay, Duration(0), kMaxDelay), ++last_key_, owner},
                   std::move(task));
}

uint64_t Scheduler::schedule_timer(const std::shared_ptr<EventOwner>& owner,
                                   const DriftingClock& clock, Duration delay, Task task) {
  const MonotonicTime deadline = clock.read_time(now_) + std::min(delay, kMaxDelay);
  return add_event({std::max(now_, clock.find_true_time(deadline)), ++last_key_, owner, deadline},
                   std::move(task));
}

void Scheduler::reschedule_timers(const EventOwner& owner, const DriftingClock& clock) {
  for (Event& event : events_) {
    if (event.owner.get() != &owner || !event.deadline) continue;
    event.time = std::max(now_, clock.find_true_time(*event.deadline));
  }
  std::ranges::make_heap(events_, std::less());
}

uint64_t Scheduler::add_event(Event event, Task task) {
  const uint64_t key = event.key;
  event.owner->tasks.emplace(key, std::move(task));
  push_event(std::move(event));
  return key;
}

void Scheduler::push_event(Event event) {
  events_.push_back(std::move(event));
  std::ranges::push_heap(events_, std::less());
}

void Scheduler::set_paused(const std::shared_ptr<EventOwner>& owner, bool is_paused) {
  owner->is_paused = is_paused;
  if (is_paused) return;
  for (const uint64_t key : std::exchange(owner->delayed_events, {}))
    push_event({now_, key, owner});
}

void Scheduler::run_task(ProcessUsage& usage, Task task) const {
  ++usage.task_count;
  if (!options_.measures_cpu_time) return task();
  const Duration start_time = read_thread_cpu_time();
  task();
  const Duration cpu_time = read_thread_cpu_time() - start_time;
  usage.cpu_time += cpu_time;
  usage.max_task_cpu_time = std::max(usage.max_task_cpu_time, cpu_time);
}

bool Scheduler::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const MonotonicTime deadline = now_ + std::min(timeout, kMaxDelay);
  if (is_done()) return true;
  while (!events_.empty() && events_.front().time <= deadline) {
    std::ranges::pop_heap(events_, std::less());
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    if (!event.owner->is_alive) continue;
    if (event.owner->is_paused) {
      event.owner->delayed_events.push_back(event.key);
    } else if (auto node = event.owner->tasks.extract(event.key)) {
      trace_hash_ = trace_hash_ * 31 + now_.time_since_epoch().count();
      current_host_name_ = event.owner->host_name;
      run_task(event.owner->usage, std::exchange(node.mapped(), nullptr));
      current_host_name_ = {};
      if (is_done()) return true;
    }
  }
  now_ = std::max(now_, deadline);
  return is_done();
}

}  // namespace nyala::sim
