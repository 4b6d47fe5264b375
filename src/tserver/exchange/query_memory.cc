#include "tserver/exchange/query_memory.h"

namespace nyala {

MemoryCharge::~MemoryCharge() {
  if (totals_->memory != nullptr) remove_bytes(size_bytes_);
  const MemoryCharge* holder = this;
  totals_->priority_task.compare_exchange_strong(holder, nullptr);
}

void MemoryCharge::add_bytes(size_t size_bytes) {
  totals_->memory->add_bytes(size_bytes);
  total_bytes_ += size_bytes;
  size_bytes_ += size_bytes;
}

void MemoryCharge::remove_bytes(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  total_bytes_ -= size_bytes;
  totals_->memory->release_bytes(0, size_bytes);
}

Result<void> MemoryCharge::check_task_limit() const {
  const size_t size_bytes = size_bytes_;
  if (size_bytes > totals_->get_share_bytes()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a task of the query has {} bytes, and the server's memory limit allows {}",
                      size_bytes, totals_->get_share_bytes());
  }
  const size_t used_bytes = totals_->task_bytes + totals_->output_bytes;
  const bool is_exhausted =
      used_bytes > totals_->memory->get_limit_bytes() / 2 || totals_->memory->is_exhausted();
  const MemoryCharge* holder = nullptr;
  if (!is_exhausted || size_bytes <= ReadMemory::kSmallReservationBytes ||
      totals_->priority_task.compare_exchange_strong(holder, this) || holder == this) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "all queries need {} bytes, and the server has no more memory for them",
                    used_bytes);
}

}  // namespace nyala
