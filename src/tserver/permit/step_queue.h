// Orders the steps of a server's permits, which the executor would run in order of submission.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "io/environment.h"

namespace nyala {

/// The groups that have waiting steps get equal shares of a queue's time.
enum class WorkGroup : uint8_t { kReads, kWrites };

/// Within a group, it runs the step with the earliest due time first. Thread-safe.
class StepQueue {
 public:
  /// At first, only the executor limits the running steps.
  StepQueue(Environment& environment, TaskPriority priority)
      : environment_(environment), priority_(priority) {}

  void submit_step(WorkGroup group, MonotonicTime due_time, Task step);
  /// Requires that the executor has stopped.
  void drop_steps() { groups_ = {}; }
  /// Sets how many steps may run at a time. While that is 0, none starts.
  void set_thread_limit(size_t thread_limit);
  /// The steps that wait for a thread.
  size_t get_waiting_count() const { return waiting_count_; }
  /// Those and the running ones.
  size_t get_step_count() const { return step_count_; }
  /// The threads that it may use and for which there is no step.
  size_t count_idle_threads() const;
  /// The same, plus those of the steps that are due after `due_time`.
  size_t count_available_threads(MonotonicTime due_time);

 private:
  struct Step {
    MonotonicTime due_time;
    /// Orders equal due times.
    uint64_t sequence = 0;
    Task task;
  };
  struct Group {
    /// A heap.
    std::vector<Step> steps;
    /// The time of its steps, raised to virtual_time_ when it stops being idle.
    Duration virtual_time{};
  };

  static bool is_later(const Step& left, const Step& right);
  size_t count_usable_threads() const;
  /// Passes as many steps to the executor as the limit allows, and releases `lock`.
  void dispatch_steps(std::unique_lock<std::mutex> lock);
  void run_first_step();

  Environment& environment_;
  const TaskPriority priority_;
  /// These three change only under mutex_.
  std::atomic<size_t> thread_limit_ = SIZE_MAX;
  std::atomic<size_t> waiting_count_ = 0;
  std::atomic<size_t> step_count_ = 0;

  std::mutex mutex_;  ///< Guards the members below.
  std::array<Group, 2> groups_;
  /// That of the group whose step has started last.
  Duration virtual_time_{};
  std::vector<MonotonicTime> running_due_times_;
  /// The steps that the executor has, waiting or running.
  size_t dispatched_count_ = 0;
  uint64_t last_sequence_ = 0;
};

}  // namespace nyala
