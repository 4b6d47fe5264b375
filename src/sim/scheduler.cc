#include "sim/scheduler.h"

namespace nyala::sim {
namespace {

constexpr Duration kMaxDelay = std::chrono::years(100);

}  // namespace

Duration Scheduler::draw_delay(Duration maximum) {
  return maximum - Duration(random_.draw_below(maximum.count() * 9 / 10 + 1));
}

uint64_t Scheduler::schedule_event(const std::shared_ptr<EventOwner>& owner, Duration delay,
                                   Task task) {
  owner->tasks.emplace(++last_key_, std::move(task));
  events_.push({now_ + std::clamp(delay, Duration(0), kMaxDelay), last_key_, owner});
  return last_key_;
}

void Scheduler::set_paused(const std::shared_ptr<EventOwner>& owner, bool is_paused) {
  owner->is_paused = is_paused;
  if (is_paused) return;
  for (const uint64_t key : std::exchange(owner->delayed_events, {}))
    events_.push({now_, key, owner});
}

bool Scheduler::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const MonotonicTime deadline = now_ + std::min(timeout, kMaxDelay);
  if (is_done()) return true;
  while (!events_.empty() && events_.top().time <= deadline) {
    const Event event = events_.top();
    events_.pop();
    now_ = event.time;
    if (!event.owner->is_alive) continue;
    if (event.owner->is_paused) {
      event.owner->delayed_events.push_back(event.key);
    } else if (auto node = event.owner->tasks.extract(event.key)) {
      trace_hash_ = trace_hash_ * 31 + now_.time_since_epoch().count();
      current_host_name_ = event.owner->host_name;
      std::exchange(node.mapped(), nullptr)();
      current_host_name_ = {};
      if (is_done()) return true;
    }
  }
  now_ = std::max(now_, deadline);
  return is_done();
}

}  // namespace nyala::sim
