// Keeps the queue of a device short, so that small reads and the WAL do not wait behind scans. See
// journal/design/read-limiter.md.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "io/event_loop.h"

namespace nyala {

/// Gives the large file reads of the current thread their rank in a ReadLimiter. Outside such a
/// scope they are not limited.
class ScopedReadDueTime {
 public:
  explicit ScopedReadDueTime(MonotonicTime due_time);
  ScopedReadDueTime(const ScopedReadDueTime&) = delete;
  ~ScopedReadDueTime();

  static std::optional<MonotonicTime> get_due_time();

 private:
  const std::optional<MonotonicTime> previous_due_time_;
};

/// Admits batches of reads in order of their due times, while the running ones cost less than a
/// limit. Thread-safe.
class ReadLimiter {
 public:
  struct PermitReleaser {
    void operator()(ReadLimiter* limiter) const { limiter->release_bytes(cost_bytes); }

    size_t cost_bytes = 0;
  };
  using Permit = std::unique_ptr<ReadLimiter, PermitReleaser>;

  /// A batch is admitted after `max_wait` at the latest, because a running one may hang.
  ReadLimiter(size_t limit_bytes, Duration max_wait)
      : limit_bytes_(limit_bytes), max_wait_(max_wait) {}

  /// Returns the process's limiter for a value of stat::st_dev.
  static ReadLimiter& get_device_limiter(uint64_t device_id);

  /// Blocks. A thread may hold one permit at a time.
  Permit acquire_permit(size_t cost_bytes, MonotonicTime due_time);
  size_t get_waiter_count() const;

 private:
  struct Waiter {
    size_t cost_bytes = 0;
    bool is_admitted = false;
    std::condition_variable wakeup;
  };

  void release_bytes(size_t cost_bytes);

  const size_t limit_bytes_;
  const Duration max_wait_;
  mutable std::mutex mutex_;  ///< Guards the members below.
  size_t running_bytes_ = 0;
  /// Empty while running_bytes_ is below the limit.
  std::multimap<MonotonicTime, Waiter*> waiters_;
};

}  // namespace nyala
