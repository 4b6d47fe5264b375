// The event queue of a simulation. Internal to src/sim.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "sim/drifting_clock.h"
#include "sim/simulation.h"

namespace nyala::sim {

/// The pending events of one process, or of the world outside every process.
struct EventOwner {
  /// Empty for the world.
  std::string host_name;
  absl::flat_hash_map<uint64_t, Task> tasks;
  /// The events that became due during a pause, in order.
  std::vector<uint64_t> delayed_events;
  bool is_paused = false;
  /// False from the moment of a crash, even while the crashing task still runs.
  bool is_alive = true;
  ProcessUsage usage;
};

class Scheduler {
 public:
  explicit Scheduler(const SimulationOptions& options) : options_(options), random_(options.seed) {}

  const SimulationOptions& get_options() const { return options_; }
  Random& get_random() { return random_; }
  MonotonicTime get_time() const { return now_; }
  /// Returns a delay in [maximum / 10, maximum].
  Duration draw_delay(Duration maximum);

  /// Returns the event's key in owner->tasks. Events with equal times run in scheduling order.
  uint64_t schedule_event(const std::shared_ptr<EventOwner>& owner, Duration delay, Task task);
  uint64_t schedule_world_event(Duration delay, Task task) {
    return schedule_event(world_, delay, std::move(task));
  }
  /// Like schedule_event, but `clock` measures the delay.
  uint64_t schedule_timer(const std::shared_ptr<EventOwner>& owner, const DriftingClock& clock,
                          Duration delay, Task task);
  /// Must follow each change of the drift of the owner's clock.
  void reschedule_timers(const EventOwner& owner, const DriftingClock& clock);
  void set_paused(const std::shared_ptr<EventOwner>& owner, bool is_paused);
  bool run_until(const std::function<bool()>& is_done, Duration timeout);
  void discard_world_events() { std::exchange(world_->tasks, {}); }

  std::string_view get_current_host_name() const { return current_host_name_; }

  void record_trace(std::string_view bytes) { trace_hash_ = hash_bytes(bytes, trace_hash_); }
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Event {
    MonotonicTime time;
    uint64_t key;
    std::shared_ptr<EventOwner> owner;
    /// For a timer, on its owner's clock.
    std::optional<MonotonicTime> deadline;

    bool operator<(const Event& other) const {
      return std::tie(other.time, other.key) < std::tie(time, key);
    }
  };

  uint64_t add_event(Event event, Task task);
  void push_event(Event event);
  void run_task(ProcessUsage& usage, Task task) const;

  const SimulationOptions options_;
  Random random_;
  MonotonicTime now_{std::chrono::hours(1)};
  /// A heap with the next event first.
  std::vector<Event> events_;
  uint64_t last_key_ = 0;
  uint64_t trace_hash_ = 0;
  std::string_view current_host_name_;
  const std::shared_ptr<EventOwner> world_ = std::make_shared<EventOwner>();
};

}  // namespace nyala::sim
