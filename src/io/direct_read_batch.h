// Reads that bypass the kernel's page cache. See journal/design/direct-reads.md.
#pragma once

#include <memory>
#include <span>

#include "io/file_system.h"
#include "io/read_buffer_pool.h"

namespace nyala {

class DiskThreads;
class ReadLimiter;

/// A File that can take part in a DirectReadBatch. Thread-safe.
class DirectReadSource {
 public:
  /// kUnknown before Linux 6.5.
  enum class CacheState : uint8_t { kUnknown, kCached, kNotCached };

  /// Returns whether the page cache has the whole range, which is not empty. Starts no read.
  virtual CacheState get_cache_state(uint64_t offset, uint64_t size) const = 0;
  /// Returns a descriptor with O_DIRECT, which is valid while the file exists, or -1 if there is
  /// none. The first call may block.
  virtual int get_direct_descriptor() const = 0;
  /// Returns that of the file's device. Requires a previous get_direct_descriptor that succeeded.
  virtual ReadLimiter& get_read_limiter() const = 0;
  /// Returns the threads that must make the system calls with that descriptor, if any.
  virtual DiskThreads* get_disk_threads() const { return nullptr; }

 protected:
  ~DirectReadSource() = default;
};

/// Concurrent reads, which take a fraction of the CPU time of buffered ones. Any of them may be
/// declined or fail. The caller then uses File::read_bytes, which reports errors. Not thread-safe.
class DirectReadBatch {
 public:
  static constexpr size_t kMaxReadCount = 64;

  explicit DirectReadBatch(ReadBufferPool& buffer_pool);
  DirectReadBatch(const DirectReadBatch&) = delete;
  /// Waits for the reads that have started.
  ~DirectReadBatch();

  /// Returns false if it declines. `output` must stay valid until wait_for_reads. The reads of one
  /// file start together, when one of another file is added, and those of an isolated disk in
  /// wait_for_reads. Until then `file` stays open.
  bool add_read(const std::shared_ptr<File>& file, uint64_t offset, size_t size,
                ReadBuffer& output);
  /// Sets the outputs of the reads that succeed. Blocks. Call it once.
  void wait_for_reads();

 private:
  class Queue;

  ReadBufferPool& buffer_pool_;
  /// Null until a read is added.
  std::shared_ptr<Queue> queue_;
};

}  // namespace nyala
