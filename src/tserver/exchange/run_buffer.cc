#include "tserver/exchange/run_buffer.h"

namespace nyala {

Result<void> ExchangeMemory::reserve_bytes(size_t size_bytes, RunPurpose purpose) {
  const size_t limit_bytes = read_limit_bytes_ / 8 * (purpose == RunPurpose::kOutput ? 3 : 4);
  const std::scoped_lock lock(mutex_);
  const size_t needed_bytes = used_bytes_ + size_bytes;
  if (read_memory_ == nullptr || needed_bytes > limit_bytes ||
      (read_memory_->is_exhausted() && needed_bytes > get_max_input_bytes())) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the exchanges of the server exceed its memory: size_bytes={} limit_bytes={}",
                      needed_bytes, limit_bytes);
  }
  used_bytes_ = needed_bytes;
  read_memory_->add_bytes(size_bytes);
  return {};
}

void ExchangeMemory::release_bytes(size_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  used_bytes_ -= size_bytes;
  if (read_memory_ != nullptr) read_memory_->release_bytes(0, size_bytes);
}

void ExchangeMemory::detach_read_memory() {
  const std::scoped_lock lock(mutex_);
  read_memory_ = nullptr;
}

size_t ExchangeMemory::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

Result<void> RunBuffer::add_run(exec::PartitionedRun run) {
  RETURN_IF_ERROR(memory_->reserve_bytes(run.get_size_bytes(), purpose_));
  const std::scoped_lock lock(mutex_);
  size_bytes_ += run.get_size_bytes();
  runs_.push_back(std::move(run));
  return {};
}

}  // namespace nyala
