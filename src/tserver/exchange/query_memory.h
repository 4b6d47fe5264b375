// The share of ReadMemory that the tasks and outputs of distributed queries use.
#pragma once

#include <atomic>
#include <memory>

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

  /// The limit on the fetched inputs and the state of one task.
  size_t get_max_task_bytes() const { return totals_->get_share_bytes(); }
  /// True if further outputs must go to disk.
  bool should_spill() const { return totals_->output_bytes > totals_->get_share_bytes(); }

 private:
  friend class MemoryCharge;

  struct Totals {
    size_t get_share_bytes() const { return memory->get_limit_bytes() / 4; }

    ReadMemory* memory = nullptr;
    std::atomic<size_t> task_bytes = 0;
    std::atomic<size_t> output_bytes = 0;
    /// The task that may grow while the memory is exhausted, which ensures progress.
    std::atomic<const MemoryCharge*> priority_task = nullptr;
  };

  const std::shared_ptr<Totals> totals_;
};

/// Bytes that count toward a QueryMemory and its ReadMemory until it is destroyed. Thread-safe.
class MemoryCharge {
 public:
  enum class Kind : uint8_t { kTask, kOutput };

  MemoryCharge(QueryMemory& memory, Kind kind)
      : totals_(memory.totals_),
        total_bytes_(kind == Kind::kTask ? totals_->task_bytes : totals_->output_bytes) {}
  MemoryCharge(const MemoryCharge&) = delete;
  ~MemoryCharge();

  size_t get_bytes() const { return size_bytes_; }
  void add_bytes(size_t size_bytes);
  void remove_bytes(size_t size_bytes);
  /// Call it after a task has grown. Errors: kLimitExceeded if the task is too large by itself, and
  /// kResourceExhausted if it is beside the others.
  Result<void> check_task_limit() const;

 private:
  const std::shared_ptr<QueryMemory::Totals> totals_;
  std::atomic<size_t>& total_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
};

}  // namespace nyala
