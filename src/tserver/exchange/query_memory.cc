#include "tserver/exchange/query_memory.h"

#include <algorithm>
#include <utility>

namespace nyala {

bool QueryMemory::Totals::has_capacity(size_t size_bytes) const {
  return task_bytes + output_bytes + size_bytes <= memory->get_limit_bytes() / 2 &&
         memory->has_capacity(size_bytes);
}

MemoryCharge::~MemoryCharge() {
  if (totals_->memory == nullptr) return;
  const bool had_bytes = counted_bytes_ != 0;
  size_bytes_ = 0;
  reserved_bytes_ = 0;
  update_totals();
  totals_->excess_bytes -= excess_bytes_;
  const MemoryCharge* holder = this;
  const bool had_priority = totals_->priority_task.compare_exchange_strong(holder, nullptr);
  if ((had_bytes || had_priority) && totals_->has_waiting_tasks) totals_->on_release();
}

bool MemoryCharge::try_reserve_bytes(size_t size_bytes) {
  if (!totals_->has_capacity(size_bytes)) return false;
  add_reservation(size_bytes);
  return true;
}

bool MemoryCharge::try_reserve_priority_bytes(size_t size_bytes) {
  if (!try_acquire_priority()) return false;
  add_reservation(size_bytes);
  return true;
}

bool MemoryCharge::try_reserve_excess_bytes(size_t size_bytes) {
  const size_t excess_bytes = totals_->excess_bytes;
  if (excess_bytes != 0 && excess_bytes + size_bytes > totals_->memory->get_limit_bytes() / 8) {
    return false;
  }
  totals_->excess_bytes += size_bytes;
  excess_bytes_ += size_bytes;
  add_reservation(size_bytes);
  return true;
}

bool MemoryCharge::try_acquire_priority() {
  const MemoryCharge* holder = nullptr;
  return totals_->priority_task.compare_exchange_strong(holder, this) || holder == this;
}

void MemoryCharge::add_reservation(size_t size_bytes) {
  reserved_bytes_ += size_bytes;
  update_totals();
}

void MemoryCharge::add_bytes(size_t size_bytes) {
  size_bytes_ += size_bytes;
  update_totals();
}

void MemoryCharge::remove_bytes(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  update_totals();
}

void MemoryCharge::update_totals() {
  const std::scoped_lock lock(mutex_);
  const size_t previous_bytes =
      std::exchange(counted_bytes_, std::max<size_t>(size_bytes_, reserved_bytes_));
  if (counted_bytes_ > previous_bytes) {
    totals_->memory->add_bytes(counted_bytes_ - previous_bytes);
    total_bytes_ += counted_bytes_ - previous_bytes;
  } else if (counted_bytes_ < previous_bytes) {
    total_bytes_ -= previous_bytes - counted_bytes_;
    totals_->memory->release_bytes(0, previous_bytes - counted_bytes_);
  }
}

Result<void> MemoryCharge::check_task_limit() {
  const size_t size_bytes = size_bytes_;
  if (size_bytes > totals_->get_share_bytes()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a task of the query has {} bytes, and the server's memory limit allows {}",
                      size_bytes, totals_->get_share_bytes());
  }
  if (size_bytes <= reserved_bytes_ || totals_->priority_task == this) return {};
  const bool may_grow = excess_bytes_ == 0 || !totals_->has_waiting_tasks;
  if (may_grow && (totals_->has_capacity(0) || try_acquire_priority())) return {};
  rejected_bytes_ = size_bytes;
  return make_error(ErrorCode::kResourceExhausted,
                    "all queries need {} bytes, and the server has no more memory for them",
                    totals_->task_bytes + totals_->output_bytes);
}

}  // namespace nyala
