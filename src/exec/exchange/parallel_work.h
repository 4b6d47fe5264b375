// Work that any number of threads share, in short steps that never wait for each other.
#pragma once

#include <memory>

#include "common/result.h"

namespace nyala::exec {

/// The blocks that one step reads.
inline constexpr size_t kExchangeStepBlockCount = 8;

/// Thread-safe. The work is complete once all of its workers have finished, of which it needs one.
class ParallelWork {
 public:
  /// One thread uses it at a time. It must not outlive its work.
  class Worker {
   public:
    virtual ~Worker() = default;

    /// Returns true when the worker has finished.
    virtual Result<bool> run_step() = 0;
    virtual size_t get_size_bytes() const = 0;
  };

  virtual ~ParallelWork() = default;

  /// Each worker after the first requires that count_unclaimed_tasks has been above 0.
  virtual std::unique_ptr<Worker> create_worker() = 0;
  /// It can rise in a step, so call it after each.
  virtual size_t count_unclaimed_tasks() const = 0;
};

}  // namespace nyala::exec
