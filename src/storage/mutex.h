// A mutex and its lock, with the annotations of clang's thread-safety analysis, which
// `make lint` runs. libstdc++ has none.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#include "common/check.h"

namespace nyala::storage {

class ABSL_LOCKABLE Mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  bool try_lock() ABSL_EXCLUSIVE_TRYLOCK_FUNCTION(true) { return mutex_.try_lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

/// A function that takes a reference to one may release it meanwhile, through run_unlocked.
class ABSL_SCOPED_LOCKABLE StoreLock {
 public:
  explicit StoreLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex) {}
  StoreLock(Mutex& mutex, std::adopt_lock_t tag) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex)
      : lock_(mutex, tag) {}
  ~StoreLock() ABSL_UNLOCK_FUNCTION() = default;

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { lock_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { lock_.unlock(); }
  /// For where the analysis loses track: in a lambda, and through another name of the mutex.
  void assert_held(const Mutex& mutex) const ABSL_ASSERT_EXCLUSIVE_LOCK(mutex) {
    NYALA_DEBUG_CHECK(lock_.mutex() == &mutex && lock_.owns_lock());
  }

 private:
  std::unique_lock<Mutex> lock_;
};

/// Returns `function()`, which runs while `lock` is released. The analysis takes a lambda to hold
/// no lock, so it checks `function`.
template <class Function>
auto run_unlocked(StoreLock& lock, Function function) ABSL_NO_THREAD_SAFETY_ANALYSIS {
  struct Relock {
    ~Relock() ABSL_NO_THREAD_SAFETY_ANALYSIS { lock.lock(); }
    StoreLock& lock;
  };
  lock.unlock();
  const Relock relock{lock};
  return function();
}

}  // namespace nyala::storage
