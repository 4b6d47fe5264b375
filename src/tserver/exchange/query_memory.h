// The share of ReadMemory that the tasks and outputs of distributed queries use.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "common/result.h"
#include "tserver/read/read_memory.h"

namespace nyala {

class MemoryCharge;

/// Outputs get a quarter of ReadMemory, and running tasks another. Thread-safe.
class QueryMemory {
 public:
  explicit QueryMemory(ReadMemory& memory) : totals_(std::make_shared<Totals>(&memory)) {}
  QueryMemory(const QueryMemory&) = delete;
  /// Requires that no task runs. The charges of queued jobs may be destroyed later, even by the
  /// ReadMemory, and then release nothing.
  ~QueryMemory() { totals_->memory = nullptr; }

  size_t get_limit_bytes() const { return totals_->memory->get_limit_bytes(); }
  /// The limit on the fetched inputs and the state of one task.
  size_t get_max_task_bytes() const { return totals_->get_share_bytes(); }
  /// True if further outputs must go to disk.
  bool should_spill() const { return totals_->output_bytes > totals_->get_share_bytes(); }

  /// `on_release` runs, on any thread, when a charge is destroyed while tasks are waiting. Requires
  /// that no charge exists.
  void set_release_callback(std::function<void()> on_release) {
    totals_->on_release = std::move(on_release);
  }
  void set_has_waiting_tasks(bool has_waiting_tasks) {
    totals_->has_waiting_tasks = has_waiting_tasks;
  }

 private:
  friend class MemoryCharge;

  struct Totals {
    size_t get_share_bytes() const { return memory->get_limit_bytes() / 4; }
    bool has_capacity(size_t size_bytes) const;

    ReadMemory* memory = nullptr;
    std::atomic<size_t> task_bytes = 0;
    std::atomic<size_t> output_bytes = 0;
    /// The part of task_bytes that try_reserve_excess_bytes has granted.
    std::atomic<size_t> excess_bytes = 0;
    /// The task that may grow while the memory is exhausted, which ensures progress.
    std::atomic<const MemoryCharge*> priority_task = nullptr;
    std::atomic<bool> has_waiting_tasks = false;
    std::function<void()> on_release;
  };

  const std::shared_ptr<Totals> totals_;
};

/// Bytes that count toward a QueryMemory and its ReadMemory until it is destroyed: the greater of
/// its size and its reservation. Thread-safe, but all reservations must be made on one thread.
class MemoryCharge {
 public:
  enum class Kind : uint8_t { kTask, kOutput };

  MemoryCharge(QueryMemory& memory, Kind kind)
      : totals_(memory.totals_),
        total_bytes_(kind == Kind::kTask ? totals_->task_bytes : totals_->output_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  ~MemoryCharge();

  /// These three add size_bytes to the reservation if they return true. This one does so within
  /// half of the ReadMemory.
  bool try_reserve_bytes(size_t size_bytes);
  /// Makes it the one task that may exceed that half, if no other is.
  bool try_reserve_priority_bytes(size_t size_bytes);
  /// Uses a further eighth. The task cannot outgrow this reservation while other tasks wait.
  bool try_reserve_excess_bytes(size_t size_bytes);

  size_t get_bytes() const { return size_bytes_; }
  void add_bytes(size_t size_bytes);
  void remove_bytes(size_t size_bytes);
  /// Call it after a task has grown. Errors: kLimitExceeded if the task is too large by itself, and
  /// kResourceExhausted if it has outgrown its reservation and does not fit beside the others.
  Result<void> check_task_limit();
  /// The size at the last such kResourceExhausted, or 0.
  size_t get_rejected_bytes() const { return rejected_bytes_; }

 private:
  bool try_acquire_priority();
  void add_reservation(size_t size_bytes);
  void update_totals();

  const std::shared_ptr<QueryMemory::Totals> totals_;
  std::atomic<size_t>& total_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
  std::atomic<size_t> reserved_bytes_ = 0;
  std::atomic<size_t> excess_bytes_ = 0;
  std::atomic<size_t> rejected_bytes_ = 0;
  std::mutex mutex_;
  size_t counted_bytes_ = 0;  ///< Its part of total_bytes_. Guarded by mutex_.
};

}  // namespace nyala
