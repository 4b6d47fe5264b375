// Divides a server's threads and the memory of its reads among its permits.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "io/rpc.h"
#include "tserver/permit/cpu_budget.h"
#include "tserver/permit/memory_pool.h"
#include "tserver/permit/step_queue.h"

namespace nyala {

/// Light steps have their own threads. All others share the heavy ones, which have a lower priority
/// and, while light reads keep arriving, a CpuBudget. Heavy steps also stay within the thread
/// budget of the HeavyWorkGovernor. Thread-safe.
class WorkScheduler {
 public:
  /// See MemoryPool for the last two.
  WorkScheduler(Environment& environment, size_t memory_limit_bytes,
                std::function<void()> on_memory_growth);
  WorkScheduler(const WorkScheduler&) = delete;

  /// Destroys the work that waits for a thread or for memory. Call it after
  /// Environment::stop_tasks, before anything that this work refers to is destroyed. Permits may
  /// outlive the scheduler.
  void drop_work();

  Environment& get_environment() const { return environment_; }
  MemoryPool& get_memory() const { return *memory_; }
  StepQueue& get_light_queue() { return light_queue_; }
  /// Use submit_heavy_step instead of its submit_step.
  StepQueue& get_heavy_queue() { return heavy_queue_; }

  void submit_heavy_step(WorkGroup group, MonotonicTime due_time, Task step);

  /// A heavy step while light requests keep arriving, and otherwise an ordinary write. Requires the
  /// event loop.
  void submit_bulk_write(Task step);

  /// Call it on the event loop when a light read has ended.
  void record_light_read(Duration queue_wait);
  MonotonicTime get_last_light_time() const { return last_light_time_; }

 private:
  friend class Permit;

  bool has_recent_light_read() const;
  /// Repeats on the event loop while there are heavy steps.
  void update_thread_limit();
  void update_governed_limit(MonotonicTime now);

  Environment& environment_;
  const std::shared_ptr<MemoryPool> memory_;
  StepQueue light_queue_;
  StepQueue heavy_queue_;
  std::atomic<MonotonicTime> last_light_time_ = MonotonicTime::min();
  std::atomic<bool> is_update_scheduled_ = false;

  /// These belong to the event loop. The times are those of the last sample.
  CpuBudget budget_;
  MonotonicTime sample_time_;
  Duration process_time_{};
  Duration heavy_time_{};
  MonotonicTime governed_sample_time_;
  /// The thread budget that heavy steps have not used. It is negative after an excess.
  std::chrono::duration<double> governed_credit_{};
};

}  // namespace nyala
