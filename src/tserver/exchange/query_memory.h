// The share of ReadMemory that the tasks and outputs of distributed queries use.
#pragma once

#include <atomic>

#include "common/result.h"
#include "tserver/read/read_memory.h"

namespace nyala {

class MemoryCharge;

/// Outputs get a quarter of ReadMemory, and running tasks another. Thread-safe.
class QueryMemory {
 public:
  explicit QueryMemory(ReadMemory& memory) : memory_(memory) {}

  /// The limit on the fetched inputs and the state of one task.
  size_t get_max_task_bytes() const { return memory_.get_limit_bytes() / 4; }
  /// True if further outputs must go to disk.
  bool should_spill() const { return output_bytes_ > memory_.get_limit_bytes() / 4; }

 private:
  friend class MemoryCharge;

  ReadMemory& memory_;
  std::atomic<size_t> task_bytes_ = 0;
  std::atomic<size_t> output_bytes_ = 0;
  /// The task that may grow while the memory is exhausted, which ensures progress.
  std::atomic<const MemoryCharge*> priority_task_ = nullptr;
};

/// Bytes that count toward a QueryMemory and its ReadMemory until it is destroyed. Thread-safe.
class MemoryCharge {
 public:
  enum class Kind : uint8_t { kTask, kOutput };

  MemoryCharge(QueryMemory& memory, Kind kind)
      : memory_(memory),
        total_bytes_(kind == Kind::kTask ? memory.task_bytes_ : memory.output_bytes_) {}
  MemoryCharge(const MemoryCharge&) = delete;
  ~MemoryCharge();

  size_t get_bytes() const { return size_bytes_; }
  void add_bytes(size_t size_bytes);
  void remove_bytes(size_t size_bytes);
  /// Call it after a task has grown. Errors: kLimitExceeded if the task is too large by itself, and
  /// kResourceExhausted if it is beside the others.
  Result<void> check_task_limit() const;

 private:
  QueryMemory& memory_;
  std::atomic<size_t>& total_bytes_;
  std::atomic<size_t> size_bytes_ = 0;
};

}  // namespace nyala
