#include "io/direct_read_batch.h"

#include <absl/base/no_destructor.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <mutex>
#include <vector>

#include "common/check.h"
#include "io/file/disk_threads.h"

namespace nyala {
namespace {

/// The kernel takes milliseconds to destroy a context, so they are reused until the process exits.
class ContextPool {
 public:
  static ContextPool& get_pool() {
    static absl::NoDestructor<ContextPool> pool;
    return *pool;
  }

  /// Returns 0 if the kernel gives none, as above fs.aio-max-nr.
  aio_context_t acquire_context() {
    aio_context_t context = 0;
    if (const std::scoped_lock lock(mutex_); !idle_contexts_.empty()) {
      context = idle_contexts_.back();
      idle_contexts_.pop_back();
      return context;
    }
    return syscall(SYS_io_setup, DirectReadBatch::kMaxReadCount, &context) == 0 ? context : 0;
  }
  /// Requires that `context` has no request.
  void release_context(aio_context_t context) {
    const std::scoped_lock lock(mutex_);
    idle_contexts_.push_back(context);
  }

 private:
  std::mutex mutex_;
  std::vector<aio_context_t> idle_contexts_;
};

uint64_t round_up_to_block(uint64_t value) {
  return (value + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

}  // namespace

class DirectReadBatch::Queue {
 public:
  Queue(ReadBufferPool& buffer_pool, DiskThreads* disk_threads)
      : buffer_pool_(buffer_pool),
        disk_threads_(disk_threads),
        context_(ContextPool::get_pool().acquire_context()) {}
  Queue(const Queue&) = delete;
  ~Queue() {
    collect_events();
    if (context_ != 0) ContextPool::get_pool().release_context(context_);
  }

  DiskThreads* get_disk_threads() const { return disk_threads_; }
  bool is_full() const { return context_ == 0 || reads_.size() == kMaxReadCount; }

  void add_read(const std::shared_ptr<File>& file, int descriptor, uint64_t offset, size_t size,
                ReadBuffer& output) {
    if (unsubmitted_files_.empty() || file != unsubmitted_files_.back()) {
      if (disk_threads_ == nullptr) submit_reads();
      unsubmitted_files_.push_back(file);
    }
    const size_t skipped_bytes = offset % kDiskBlockBytes;
    Read read{.output = &output, .required_bytes = skipped_bytes + size};
    iocb& request = read.request;
    request.aio_data = reads_.size();
    request.aio_lio_opcode = IOCB_CMD_PREAD;
    request.aio_fildes = descriptor;
    request.aio_offset = static_cast<int64_t>(offset - skipped_bytes);
    request.aio_nbytes = round_up_to_block(read.required_bytes);
    read.buffer = buffer_pool_.allocate_buffer(request.aio_nbytes, kDiskBlockBytes);
    request.aio_buf = reinterpret_cast<uintptr_t>(read.buffer.bytes.data());
    read.buffer.bytes = read.buffer.bytes.subspan(skipped_bytes, size);
    reads_.push_back(std::move(read));
  }

  /// Uses only this object's own memory.
  void complete_reads() {
    submit_reads();
    collect_events();
  }

  void set_outputs() {
    for (Read& read : reads_) {
      if (read.has_succeeded) *read.output = std::move(read.buffer);
    }
  }

 private:
  struct Read {
    ReadBuffer* output = nullptr;
    /// The request may reach past the end of the file.
    size_t required_bytes = 0;
    iocb request{};
    ReadBuffer buffer;
    bool has_succeeded = false;
  };

  /// The requests that the kernel rejects never succeed.
  void submit_reads() {
    std::array<iocb*, kMaxReadCount> requests;
    size_t count = 0;
    for (; submitted_count_ < reads_.size(); ++submitted_count_)
      requests[count++] = &reads_[submitted_count_].request;
    if (count != 0)
      running_count_ += std::max(0L, syscall(SYS_io_submit, context_, count, requests.data()));
    unsubmitted_files_.clear();
  }

  void collect_events() {
    std::array<io_event, kMaxReadCount> events;
    while (running_count_ != 0) {
      const int64_t count = TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, context_, running_count_,
                                                       running_count_, events.data(), nullptr));
      // The kernel would still write to the buffers.
      NYALA_CHECK(count >= 0, "io_getevents failed: errno={}", errno);
      running_count_ -= count;
      for (const io_event& event : std::span(events).first(count)) {
        Read& read = reads_[event.data];
        read.has_succeeded = std::cmp_greater_equal(event.res, read.required_bytes);
      }
    }
  }

  ReadBufferPool& buffer_pool_;
  DiskThreads* const disk_threads_;
  const aio_context_t context_;
  std::vector<Read> reads_;
  size_t submitted_count_ = 0;
  int64_t running_count_ = 0;
  /// Of the reads from submitted_count_ on.
  std::vector<std::shared_ptr<File>> unsubmitted_files_;
};

DirectReadBatch::DirectReadBatch(ReadBufferPool& buffer_pool) : buffer_pool_(buffer_pool) {}
DirectReadBatch::~DirectReadBatch() = default;

bool DirectReadBatch::add_read(const std::shared_ptr<File>& file, uint64_t offset, size_t size,
                               ReadBuffer& output) {
  const auto* source = dynamic_cast<const DirectReadSource*>(file.get());
  if (source == nullptr || size == 0 || (queue_ != nullptr && queue_->is_full())) return false;
  if (source->get_cache_state(offset, size) != DirectReadSource::CacheState::kNotCached)
    return false;
  const int descriptor = source->get_direct_descriptor();
  if (descriptor < 0) return false;
  if (queue_ == nullptr) queue_ = std::make_shared<Queue>(buffer_pool_, source->get_disk_threads());
  if (queue_->is_full() || queue_->get_disk_threads() != source->get_disk_threads()) return false;
  queue_->add_read(file, descriptor, offset, size, output);
  return true;
}

void DirectReadBatch::wait_for_reads() {
  if (queue_ == nullptr) return;
  const auto complete_reads = [queue = queue_]() -> Result<void> {
    queue->complete_reads();
    return {};
  };
  DiskThreads* const threads = queue_->get_disk_threads();
  const Result<void> completed =
      threads != nullptr ? threads->run_operation(DeviceAccess::kCertain, complete_reads)
                         : complete_reads();
  if (completed) queue_->set_outputs();
}

}  // namespace nyala
