#include "io/read_limiter.h"

#include <absl/base/no_destructor.h>

#include <utility>

namespace nyala {
namespace {

/// It keeps a device of 8 GB/s busy at a latency of 1 ms.
constexpr size_t kDeviceLimitBytes = 8 << 20;
constexpr Duration kMaxDeviceWait = std::chrono::milliseconds(100);

constinit thread_local std::optional<MonotonicTime> current_due_time;

}  // namespace

ScopedReadDueTime::ScopedReadDueTime(MonotonicTime due_time)
    : previous_due_time_(std::exchange(current_due_time, due_time)) {}

ScopedReadDueTime::~ScopedReadDueTime() { current_due_time = previous_due_time_; }

std::optional<MonotonicTime> ScopedReadDueTime::get_due_time() { return current_due_time; }

ReadLimiter& ReadLimiter::get_device_limiter(uint64_t device_id) {
  static absl::NoDestructor<std::mutex> mutex;
  static absl::NoDestructor<std::map<uint64_t, ReadLimiter>> limiters;
  const std::scoped_lock lock(*mutex);
  return limiters->try_emplace(device_id, kDeviceLimitBytes, kMaxDeviceWait).first->second;
}

ReadLimiter::Permit ReadLimiter::acquire_permit(size_t cost_bytes, MonotonicTime due_time) {
  std::unique_lock lock(mutex_);
  Waiter waiter{cost_bytes};
  if (running_bytes_ >= limit_bytes_) {
    const auto entry = waiters_.emplace(due_time, &waiter);
    if (!waiter.wakeup.wait_for(lock, max_wait_, [&] { return waiter.is_admitted; }))
      waiters_.erase(entry);
  }
  if (!waiter.is_admitted) running_bytes_ += cost_bytes;
  return {this, {cost_bytes}};
}

size_t ReadLimiter::get_waiter_count() const {
  const std::scoped_lock lock(mutex_);
  return waiters_.size();
}

void ReadLimiter::release_bytes(size_t cost_bytes) {
  const std::scoped_lock lock(mutex_);
  running_bytes_ -= cost_bytes;
  while (running_bytes_ < limit_bytes_ && !waiters_.empty()) {
    Waiter& waiter = *waiters_.extract(waiters_.begin()).mapped();
    running_bytes_ += waiter.cost_bytes;
    waiter.is_admitted = true;
    waiter.wakeup.notify_one();
  }
}

}  // namespace nyala
