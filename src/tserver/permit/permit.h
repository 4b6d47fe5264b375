// The right of one piece of work to a server's threads and memory. See
// journal/design/work-permits.md.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "tserver/permit/work_scheduler.h"

namespace nyala {

/// Follows from the CPU time that a permit has used, plus its estimate of the rest.
enum class WorkClass : uint8_t {
  kLight,
  /// It has an estimate below Permit::kMaxMediumCpuTime. It runs on the heavy threads, with a
  /// greater weight than heavy work.
  kMedium,
  kHeavy,
};

struct PermitOptions {
  static constexpr Duration kDefaultLightCpuTime = std::chrono::milliseconds(20);

  /// The work is cancelled once this has expired.
  std::weak_ptr<void> call_token;
  /// Orders the permits that wait for memory. The default is the permit's creation.
  std::optional<MonotonicTime> arrival_time;
  MonotonicTime deadline = MonotonicTime::max();
  /// Zero makes it heavy from its start.
  Duration max_light_cpu_time = kDefaultLightCpuTime;
  /// Permit::get_retry_bytes of the previous run, or 0.
  size_t retry_bytes = 0;
  /// The size of its request, which it holds while it waits for memory.
  size_t request_bytes = 0;
  /// It may hold its memory while it waits for other servers, so that is never light or medium.
  bool waits_for_inputs = false;
  ResourceGroup resource_group;
};

/// Its memory is in the account of its class, except that work without an estimate counts as medium
/// up to kMaxMediumCpuTime, and that an estimate counts only from kMinEstimationCpuTime on. It is
/// released when the permit is destroyed. Thread-safe.
class Permit {
 public:
  static constexpr Duration kMaxMediumCpuTime = std::chrono::milliseconds(250);
  /// The first steps of a short scan can be slow, and a wrong account can cost it seconds.
  static constexpr Duration kMinEstimationCpuTime = std::chrono::milliseconds(50);

  Permit(WorkScheduler& scheduler, PermitOptions options);
  Permit(const Permit&) = delete;
  ~Permit() { memory_->release_holder(holder_); }

  WorkClass get_class() const;
  /// Steps run in this order: the permit's start, plus a multiple of its expected CPU time. So
  /// cheaper work overtakes it, but not indefinitely, and equal permits finish one after another.
  MonotonicTime get_due_time() const;
  const ResourceGroup& get_resource_group() const { return options_.resource_group; }
  bool is_cancelled() const { return options_.call_token.expired(); }
  /// Errors: kCancelled and kTimedOut.
  Result<void> check_deadline() const;

  /// Sets the kind of its steps unless it is heavy. Call it before the first.
  void set_short_kind(WorkKind kind) { short_kind_ = kind; }
  /// `step` should take about a millisecond.
  void submit_step(Task step);
  /// The same, and adds the CPU time of `step` to the permit.
  static void submit_timed_step(std::shared_ptr<Permit> permit, Task step);
  /// The queue of the next step.
  StepQueue& get_queue() const;
  /// The threads that further steps would get at once.
  size_t count_available_threads() const;
  void add_cpu_time(Duration time) { cpu_nanoseconds_ += time.count(); }
  Duration get_cpu_time() const { return Duration(cpu_nanoseconds_.load()); }
  /// Sets the estimate of the CPU time that is yet to come.
  void set_remaining_time(Duration time) { remaining_nanoseconds_ = time.count(); }
  Duration get_expected_time() const {
    return get_cpu_time() + Duration(remaining_nanoseconds_.load());
  }
  /// The due time counts from now on, and no longer includes the waits for inputs and the snapshot.
  void restart_clock() {
    start_time_ = scheduler_.get_environment().get_loop().get_monotonic_time();
  }

  /// The first call returns true if it has reserved `size_bytes`, and then drops `on_reserved`.
  /// Otherwise that runs on the event loop once it has, or once check_deadline fails, and must own
  /// the permit. Later calls only return true. Gives kResourceExhausted if too many permits wait.
  Result<bool> reserve_memory(size_t size_bytes, Task on_reserved);
  /// Counts memory that is in use, within the reservation or beyond it.
  void add_bytes(size_t size_bytes) { memory_->add_bytes(holder_, size_bytes); }
  void remove_bytes(size_t size_bytes) { memory_->remove_bytes(holder_, size_bytes); }
  /// See MemoryPool.
  bool try_add_spare_bytes(size_t size_bytes, bool is_preferred = false) {
    return memory_->try_add_spare_bytes(holder_, size_bytes, is_preferred);
  }
  void remove_spare_bytes(size_t size_bytes) { memory_->remove_spare_bytes(holder_, size_bytes); }
  /// Call it between steps. After kResourceExhausted, the work must end, and start again under a
  /// new permit with get_retry_bytes.
  Result<void> check_memory();
  /// Is 0 unless check_memory has failed.
  size_t get_retry_bytes() const { return retry_bytes_; }

 private:
  MemoryPool::Account choose_account() const;

  WorkScheduler& scheduler_;
  const std::shared_ptr<MemoryPool> memory_;
  const PermitOptions options_;
  WorkKind short_kind_ = WorkKind::kShortRead;
  std::atomic<MonotonicTime> start_time_;
  std::atomic<Duration::rep> cpu_nanoseconds_ = 0;
  std::atomic<Duration::rep> remaining_nanoseconds_ = 0;
  std::atomic<bool> has_reservation_ = false;
  std::atomic<size_t> retry_bytes_ = 0;
  MemoryPool::Holder holder_;
};

}  // namespace nyala
