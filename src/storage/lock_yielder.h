// Bounds how long slow row programs keep the store's mutex, for which the event loop waits too.
#pragma once

#include <optional>
#include <thread>

#include "io/event_loop.h"
#include "storage/mutex.h"

namespace nyala::storage {

class LockYielder {
 public:
  explicit LockYielder(EventLoop& loop) : loop_(loop) {}

  /// Call it before each row that has a program, where the lock may be released to load a page.
  void yield_lock_if_due(StoreLock& lock) {
    const MonotonicTime now = loop_.get_monotonic_time();
    if (!lock_time_) lock_time_ = now;
    if (now - *lock_time_ < kMaxLockDuration) return;
    // The mutex is not fair, so a waiting thread needs time to wake up.
    run_unlocked(lock, [] { std::this_thread::sleep_for(kYieldDuration); });
    lock_time_ = loop_.get_monotonic_time();
  }

 private:
  static constexpr Duration kMaxLockDuration = std::chrono::milliseconds(50);
  static constexpr Duration kYieldDuration = std::chrono::milliseconds(5);

  EventLoop& loop_;
  std::optional<MonotonicTime> lock_time_;
};

}  // namespace nyala::storage
