#include "tserver/read/read_memory.h"

#include <algorithm>
#include <vector>

namespace nyala {

bool ReadMemory::try_reserve_bytes(size_t size_bytes) {
  if (size_bytes <= kSmallReservationBytes) {
    if (!has_capacity(size_bytes, limit_bytes_ / 8)) return false;
  } else {
    const bool is_alone = large_reservation_count_ == 0 && response_bytes_ <= limit_bytes_ / 8;
    if (!is_alone && !has_capacity(size_bytes)) return false;
    ++large_reservation_count_;
  }
  add_bytes(size_bytes);
  return true;
}

bool ReadMemory::reserve_bytes(size_t size_bytes, Task on_reserved) {
  if (size_bytes <= kSmallReservationBytes && try_reserve_bytes(size_bytes)) return true;
  const std::scoped_lock lock(mutex_);
  // Counted first, so that a concurrent release either precedes the attempt or sees the count.
  ++waiting_count_;
  if (waiting_reads_.empty() && try_reserve_bytes(size_bytes)) {
    --waiting_count_;
    return true;
  }
  waiting_reads_.push_back({size_bytes, std::move(on_reserved)});
  return false;
}

bool ReadMemory::try_reserve_spare_bytes(size_t size_bytes, bool is_preferred) {
  const size_t kept_bytes =
      capacity_bytes_ / (is_preferred && size_bytes <= limit_bytes_ / 64 ? 8 : 2);
  if (has_waiting_reads() || !has_capacity(size_bytes + kept_bytes)) return false;
  add_bytes(size_bytes);
  return true;
}

void ReadMemory::add_bytes(size_t size_bytes) {
  const size_t used_bytes = used_bytes_ += size_bytes;
  if (used_bytes < reported_bytes_ + limit_bytes_ / 16) return;
  reported_bytes_ = used_bytes;
  on_growth_();
}

void ReadMemory::release_bytes(size_t reserved_bytes, size_t added_bytes) {
  used_bytes_ -= reserved_bytes + added_bytes;
  if (reserved_bytes > kSmallReservationBytes) --large_reservation_count_;
  admit_waiting_reads();
}

void ReadMemory::set_free_bytes(size_t free_bytes) {
  const size_t used_bytes = reported_bytes_ = used_bytes_.load();
  capacity_bytes_ =
      std::clamp(used_bytes + std::min(free_bytes, limit_bytes_), limit_bytes_ / 4, limit_bytes_);
  admit_waiting_reads();
}

void ReadMemory::set_response_bytes(size_t response_bytes) {
  if (response_bytes < response_bytes_.exchange(response_bytes)) admit_waiting_reads();
}

void ReadMemory::admit_waiting_reads() {
  if (!has_waiting_reads()) return;
  std::vector<Task> callbacks;
  {
    const std::scoped_lock lock(mutex_);
    while (!waiting_reads_.empty() && try_reserve_bytes(waiting_reads_.front().size_bytes)) {
      callbacks.push_back(std::move(waiting_reads_.front().on_reserved));
      waiting_reads_.pop_front();
      --waiting_count_;
    }
  }
  for (Task& callback : callbacks) callback();
}

bool ReadMemory::acquire_priority(const void* job) {
  const void* holder = nullptr;
  return priority_job_.compare_exchange_strong(holder, job) || holder == job;
}

void ReadMemory::release_priority(const void* job) {
  priority_job_.compare_exchange_strong(job, nullptr);
}

}  // namespace nyala
