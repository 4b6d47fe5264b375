// Orders the steps of a server's permits, which the executor would run in order of submission.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "io/environment.h"

namespace nyala {

struct ResourceGroup {
  uint64_t id = 0;
  /// Positive. Only its ratio to the weights of the other groups matters.
  uint32_t cpu_weight = 100;
};

enum class WorkKind : uint8_t {
  /// Light and medium reads. They have kShortReadWeight times the weight of each later kind.
  kShortRead,
  /// The same for the rounds of views, which many queries share, and no backlog of reads may delay.
  kChanges,
  kHeavyRead,
  kBulkWrite,
};

/// The groups that have waiting steps share a queue's time in proportion to their weights.
struct WorkGroup {
  static constexpr int kShortReadWeight = 7;

  WorkKind kind = WorkKind::kShortRead;
  ResourceGroup resource_group;
};

/// Within a group, it runs the step with the earliest due time first. Thread-safe.
class StepQueue {
 public:
  /// At first, only the executor limits the running steps.
  StepQueue(Environment& environment, TaskPriority priority)
      : environment_(environment), priority_(priority) {}

  void submit_step(WorkGroup group, MonotonicTime due_time, Task step);
  /// Requires that the executor has stopped.
  void drop_steps() { groups_.clear(); }
  /// Sets how many steps may run at a time. While that is 0, none starts.
  void set_thread_limit(size_t thread_limit);
  /// The same for the *governed* steps among them, which are those of kHeavyRead and kBulkWrite.
  void set_governed_limit(size_t governed_limit);
  /// Returns the time for which the governed steps that have ended since the previous call have
  /// occupied their threads.
  Duration take_governed_time();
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
    size_t running_count = 0;
    bool is_governed = false;
    double weight = 1;
    /// The seconds of its steps over its weight, raised to virtual_time_ when it stops being idle.
    double virtual_time = 0;
  };

  static bool is_later(const Step& left, const Step& right);
  size_t count_usable_threads() const;
  /// Passes as many steps to the executor as the limit allows, and releases `lock`.
  void dispatch_steps(std::unique_lock<std::mutex> lock);
  /// Requires mutex_. Returns null if no step may start.
  Group* choose_group();
  void run_first_step();

  Environment& environment_;
  const TaskPriority priority_;
  /// These three change only under mutex_.
  std::atomic<size_t> thread_limit_ = SIZE_MAX;
  std::atomic<size_t> waiting_count_ = 0;
  std::atomic<size_t> step_count_ = 0;

  std::mutex mutex_;  ///< Guards the members below.
  /// By kind and ResourceGroup::id. An idle group stays until virtual_time_ has reached its own.
  std::map<std::pair<WorkKind, uint64_t>, Group> groups_;
  /// The greatest at which a step has started.
  double virtual_time_ = 0;
  std::vector<MonotonicTime> running_due_times_;
  /// The steps that the executor has, waiting or running.
  size_t dispatched_count_ = 0;
  size_t governed_limit_ = SIZE_MAX;
  /// The governed steps, and those of them that run.
  size_t governed_count_ = 0;
  size_t running_governed_count_ = 0;
  Duration governed_time_{};
  uint64_t last_sequence_ = 0;
};

}  // namespace nyala
