// The runs of exchanges in a server's memory, within a part of the limit on its reads.
#pragma once

#include <memory>
#include <mutex>

#include "exec/exchange/partitioned_run.h"
#include "tserver/read/read_memory.h"

namespace nyala {

/// Outputs have a lower limit than fetched inputs, so that they leave room to be consumed.
enum class RunPurpose : uint8_t { kOutput, kInput };

/// Counts the bytes of all RunBuffers of a server. Thread-safe.
class ExchangeMemory {
 public:
  explicit ExchangeMemory(ReadMemory& read_memory)
      : read_limit_bytes_(read_memory.get_limit_bytes()), read_memory_(&read_memory) {}

  /// Fails with kLimitExceeded.
  Result<void> reserve_bytes(size_t size_bytes, RunPurpose purpose);
  void release_bytes(size_t size_bytes);
  /// Ends the use of the ReadMemory. A buffer in a queued task can outlive it.
  void detach_read_memory();

  size_t get_used_bytes() const;
  /// See StageResponse.
  size_t get_max_input_bytes() const { return read_limit_bytes_ / 32; }

 private:
  const size_t read_limit_bytes_;
  mutable std::mutex mutex_;
  ReadMemory* read_memory_;  ///< Guarded by mutex_.
  size_t used_bytes_ = 0;    ///< Guarded by mutex_.
};

class RunBuffer : public std::enable_shared_from_this<RunBuffer> {
 public:
  RunBuffer(std::shared_ptr<ExchangeMemory> memory, RunPurpose purpose)
      : memory_(std::move(memory)), purpose_(purpose) {}
  RunBuffer(const RunBuffer&) = delete;
  ~RunBuffer() { memory_->release_bytes(size_bytes_); }

  /// Thread-safe. Fails with kLimitExceeded.
  Result<void> add_run(exec::PartitionedRun run);

  /// These two require that no run is added any more. The list keeps the buffer alive.
  std::shared_ptr<const exec::RunList> share_runs() const { return {shared_from_this(), &runs_}; }
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  const std::shared_ptr<ExchangeMemory> memory_;
  const RunPurpose purpose_;
  std::mutex mutex_;
  exec::RunList runs_;
  size_t size_bytes_ = 0;
};

}  // namespace nyala
