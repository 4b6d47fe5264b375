#include "tserver/exchange/task_memory.h"

namespace nyala {

Result<void> TaskMemory::add_bytes(size_t size_bytes) {
  permit_->add_bytes(size_bytes);
  const size_t total_bytes = size_bytes_ += size_bytes;
  if (total_bytes <= limit_bytes_) return permit_->check_memory();
  return make_error(ErrorCode::kLimitExceeded,
                    "a task of the query has {} bytes, and the memory limit of its server or "
                    "resource group is {}",
                    total_bytes, limit_bytes_);
}

void TaskMemory::remove_bytes(size_t size_bytes) {
  size_bytes_ -= size_bytes;
  permit_->remove_bytes(size_bytes);
}

}  // namespace nyala
