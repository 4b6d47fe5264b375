// What the operators of one task share: its options and its memory limit.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "common/result.h"
#include "exec/query/task_executor.h"

namespace nyala::exec {

/// Thread-safe. It outlives the operators.
struct TaskContext {
  const TaskOptions options;
  std::atomic<size_t> used_bytes = 0;

  /// Applies TaskOptions::threshold_divisor.
  size_t scale_threshold(size_t count) const {
    return std::max<size_t>(count / options.threshold_divisor, 1);
  }
  /// The memory limit, for the decisions to spill.
  size_t get_planned_bytes() const { return scale_threshold(options.memory_limit_bytes); }
};

/// Memory that counts toward the task's limit until this object is destroyed.
class MemoryCharge {
 public:
  explicit MemoryCharge(TaskContext& context) : context_(context) {}
  MemoryCharge(const MemoryCharge&) = delete;
  ~MemoryCharge() { release_bytes(); }

  /// Growth beyond the limit is a kLimitExceeded error.
  Result<void> set_bytes(size_t size_bytes) {
    const size_t old_bytes = std::exchange(size_bytes_, size_bytes);
    if (size_bytes == old_bytes) return {};
    const size_t used_bytes = context_.used_bytes += size_bytes - old_bytes;
    if (size_bytes < old_bytes || used_bytes <= context_.options.memory_limit_bytes) return {};
    return make_error(ErrorCode::kLimitExceeded,
                      "a query's task needs too much memory: size_bytes={} memory_limit_bytes={}",
                      used_bytes, context_.options.memory_limit_bytes);
  }
  Result<void> add_bytes(size_t size_bytes) { return set_bytes(size_bytes_ + size_bytes); }
  void take_bytes(MemoryCharge& other) { size_bytes_ += std::exchange(other.size_bytes_, 0); }
  void release_bytes() { context_.used_bytes -= std::exchange(size_bytes_, 0); }

 private:
  TaskContext& context_;
  size_t size_bytes_ = 0;
};

}  // namespace nyala::exec
