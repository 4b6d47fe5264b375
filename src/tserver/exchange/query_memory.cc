#include "tserver/exchange/query_memory.h"

namespace nyala {

MemoryCharge::~MemoryCharge() {
  remove_bytes(size_bytes_);
  const MemoryCharge* holder = this;
  memory_.priority_task_.compare_exchange_strong(holder, nullptr);
}

void MemoryCharge::add_bytes(size_t size_bytes) {
  memory_.memory_.add_bytes(size_bytes);
  total_bytes_ += size_bytes;
  size_bytes_ += size_bytes;
}

void MemoryCharge::remove_bytes(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  total_bytes_ -= size_bytes;
  memory_.memory_.release_bytes(0, size_bytes);
}

Result<void> MemoryCharge::check_task_limit() const {
  const size_t size_bytes = size_bytes_;
  if (size_bytes > memory_.get_max_task_bytes()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "a task of the query has {} bytes, and the server's memory limit allows {}",
                      size_bytes, memory_.get_max_task_bytes());
  }
  const size_t used_bytes = memory_.task_bytes_ + memory_.output_bytes_;
  const bool is_exhausted =
      used_bytes > memory_.memory_.get_limit_bytes() / 2 || memory_.memory_.is_exhausted();
  const MemoryCharge* holder = nullptr;
  if (!is_exhausted || size_bytes <= ReadMemory::kSmallReservationBytes ||
      memory_.priority_task_.compare_exchange_strong(holder, this) || holder == this) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "all queries need {} bytes, and the server has no more memory for them",
                    used_bytes);
}

}  // namespace nyala
