#include "storage/format/data_file.h"

#include <limits>

#include "common/bytes.h"
#include "common/random.h"
#include "io/read_limiter.h"

namespace nyala::storage {
namespace {

/// Each part of this size is synced, because a WAL sync on the same disk waits behind it.
constexpr uint64_t kSyncIntervalBytes = 1 << 20;
/// One in this many batches of reads fills the kernel's page cache. So what is read repeatedly gets
/// in if the machine has spare memory, at a small part of the cost.
constexpr uint64_t kBufferedBatchInterval = 8;
/// After this many cached ranges in a row, a batch does not ask the kernel what it has.
constexpr size_t kMinCachedRangeCount = 256;
/// A cheaper batch does not wait for a ReadLimiter.
constexpr size_t kMinLimitedCostBytes = 256 << 10;

/// Waits until the disk admits `ranges`, of which `first_file` has the first. Returns null at once
/// if that range is cached.
ReadLimiter::Permit acquire_read_permit(const File& first_file, std::span<const FileRange> ranges) {
  const std::optional<MonotonicTime> due_time = ScopedReadDueTime::get_due_time();
  size_t cost_bytes = 0;
  for (const FileRange& range : ranges) cost_bytes += kRequestCostBytes + range.size;
  if (!due_time || cost_bytes < kMinLimitedCostBytes) return {};
  const auto* source = dynamic_cast<const DirectReadSource*>(&first_file);
  if (source == nullptr ||
      source->get_cache_state(ranges[0].offset, ranges[0].size) !=
          DirectReadSource::CacheState::kNotCached ||
      source->get_direct_descriptor() < 0) {
    return {};
  }
  return source->get_read_limiter().acquire_permit(cost_bytes, *due_time);
}

uint32_t compute_checksum(std::string_view contents) {
  return static_cast<uint32_t>(hash_bytes(contents));
}

}  // namespace

OpenFileCache::OpenFileCache(Environment& environment, size_t max_file_count,
                             size_t buffer_pool_bytes)
    : file_system_(environment.get_file_system()),
      max_file_count_(max_file_count),
      file_reads_(get_counter(environment.get_metrics(), "nyala_storage_file_reads_total",
                              "Read requests to data files")),
      file_read_bytes_(get_counter(environment.get_metrics(), "nyala_storage_file_read_bytes_total",
                                   "Bytes requested from data files")),
      buffer_pool_(buffer_pool_bytes) {}

Result<std::shared_ptr<File>> OpenFileCache::open_file(const DataFile& file) {
  std::shared_ptr<File> evicted;  // Closed after the mutex is released.
  StoreLock lock(mutex_);
  if (file.handle_ == nullptr) {
    lock.unlock();
    Result<std::shared_ptr<File>> opened = file_system_.open_file(file.path, OpenMode::kRead);
    if (!opened && opened.error().code == ErrorCode::kResourceExhausted) {
      close_idle_files();
      opened = file_system_.open_file(file.path, OpenMode::kRead);
    }
    if (!opened && opened.error().code == ErrorCode::kNotFound) {
      return make_error(ErrorCode::kCorruption, "open_file: file is missing: path={}", file.path);
    }
    ASSIGN_OR_RETURN(std::shared_ptr<File> handle, std::move(opened));
    handle->disable_read_ahead();
    lock.lock();
    if (file.handle_ != nullptr) return handle;
    if (!open_files_.empty() && open_files_.size() >= max_file_count_) {
      evicted = std::move(open_files_.back()->handle_);
      open_files_.pop_back();
    }
    file.handle_ = std::move(handle);
    file.cache_position_ = open_files_.insert(open_files_.begin(), &file);
  }
  open_files_.splice(open_files_.begin(), open_files_, file.cache_position_);
  return file.handle_;
}

void OpenFileCache::close_idle_files() {
  std::vector<std::shared_ptr<File>> handles;  // Closed after the mutex is released.
  const StoreLock lock(mutex_);
  for (size_t count = (open_files_.size() + 1) / 2; count > 0; --count) {
    handles.push_back(std::move(open_files_.back()->handle_));
    open_files_.pop_back();
  }
}

void OpenFileCache::close_file(const DataFile& file) {
  const StoreLock lock(mutex_);
  if (file.handle_ != nullptr) open_files_.erase(file.cache_position_);
}

bool OpenFileCache::draw_buffered_batch() {
  if (cached_range_count_.load(std::memory_order_relaxed) >= kMinCachedRangeCount) return true;
  return Random(batch_count_.fetch_add(1, std::memory_order_relaxed))
             .draw_below(kBufferedBatchInterval) == 0;
}

std::string get_file_name(uint64_t number, FileKind kind) {
  return fmt::format("{:012}.{}", number, kind == FileKind::kFlush ? "flush" : "merge");
}

Result<uint64_t> DataFile::read_size() const {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> handle, cache_.open_file(*this));
  return handle->get_size();
}

Result<std::string> DataFile::read_range(uint64_t offset, size_t size) const {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> handle, cache_.open_file(*this));
  std::string contents;
  contents.resize_and_overwrite(size, [=](char*, size_t) { return size; });
  cache_.file_reads_.Increment();
  cache_.file_read_bytes_.Increment(static_cast<double>(size));
  RETURN_IF_ERROR(handle->read_bytes(offset, contents));
  return contents;
}

Result<void> DataFile::read_ranges(std::span<FileRange> ranges) {
  if (ranges.empty()) return {};
  OpenFileCache& cache = ranges.front().file->cache_;
  // Two files are open at a time, so that a batch stays within the limit on descriptors.
  const DataFile* current_file = nullptr;
  std::shared_ptr<File> handle;
  const auto switch_file = [&](const DataFile& file) -> Result<void> {
    if (std::exchange(current_file, &file) == &file) return {};
    handle.reset();
    ASSIGN_OR_RETURN(handle, cache.open_file(file));
    return {};
  };
  const auto allocate_buffer = [&](FileRange& range) {
    range.buffer = cache.buffer_pool_.allocate_buffer(range.size);
    return range.buffer.bytes;
  };
  RETURN_IF_ERROR(switch_file(*ranges.front().file));
  const ReadLimiter::Permit permit = acquire_read_permit(*handle, ranges);
  const bool is_buffered = cache.draw_buffered_batch();
  DirectReadBatch direct_reads(cache.buffer_pool_);
  std::vector<bool> is_pending(ranges.size());
  uint64_t size_bytes = 0;
  size_t cached_count = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    FileRange& range = ranges[index];
    RETURN_IF_ERROR(switch_file(*range.file));
    size_bytes += range.size;
    if (!is_buffered && direct_reads.add_read(handle, range.offset, range.size, range.buffer))
      continue;
    const std::span<char> output = allocate_buffer(range);
    is_pending[index] = !handle->start_read(range.offset, output);
    cached_count += is_pending[index] ? 0 : 1;
  }
  if (cached_count != ranges.size()) {
    cache.cached_range_count_.store(0, std::memory_order_relaxed);
  } else if (!is_buffered) {
    cache.cached_range_count_.fetch_add(cached_count, std::memory_order_relaxed);
  }
  cache.file_reads_.Increment(static_cast<double>(ranges.size()));
  cache.file_read_bytes_.Increment(static_cast<double>(size_bytes));
  direct_reads.wait_for_reads();
  for (size_t index = 0; index < ranges.size(); ++index) {
    FileRange& range = ranges[index];
    if (range.buffer.allocation != nullptr && !is_pending[index]) continue;
    RETURN_IF_ERROR(switch_file(*range.file));
    RETURN_IF_ERROR(handle->read_bytes(
        range.offset, is_pending[index] ? range.buffer.bytes : allocate_buffer(range)));
  }
  return {};
}

Result<std::string> Extent::read_contents() const {
  ASSIGN_OR_RETURN(std::string contents, file->read_range(offset, size));
  RETURN_IF_ERROR(verify_contents(contents));
  return contents;
}

Result<void> Extent::verify_contents(std::string_view contents) const {
  if (const uint32_t actual = compute_checksum(contents); actual != checksum) {
    return make_error(
        ErrorCode::kCorruption,
        "read_contents: checksum mismatch: path={} offset={} expected={:#010x} actual={:#010x}",
        file->path, offset, checksum, actual);
  }
  return {};
}

DataFileWriter::DataFileWriter(FileSystem& file_system, std::shared_ptr<DataFile> file)
    : file_system_(file_system),
      file_(std::move(file)),
      temporary_path_(file_->path + std::string(kTemporarySuffix)) {}

DataFileWriter::~DataFileWriter() {
  // After a failure here, the next open_store removes the file.
  if (handle_ != nullptr && !is_committed_) std::ignore = file_system_.remove_path(temporary_path_);
}

Result<Extent> DataFileWriter::append_extent(std::string_view contents) {
  if (contents.size() > std::numeric_limits<uint32_t>::max()) {
    return make_error(ErrorCode::kLimitExceeded, "append_extent: size={} exceeds 4 GiB: path={}",
                      contents.size(), file_->path);
  }
  Extent extent{file_, file_->size_bytes + buffer_.size(), static_cast<uint32_t>(contents.size()),
                compute_checksum(contents)};
  const bool is_buffered = contents.size() < kMaxBufferBytes / 2;
  if (is_buffered) buffer_.append(contents);
  if (!is_buffered || buffer_.size() >= kMaxBufferBytes / 2) {
    const uint64_t previous_size = file_->size_bytes;
    RETURN_IF_ERROR(write_buffer());
    if (!is_buffered) {
      RETURN_IF_ERROR(handle_->write_bytes(file_->size_bytes, contents));
      file_->size_bytes += contents.size();
    }
    if (file_->size_bytes / kSyncIntervalBytes != previous_size / kSyncIntervalBytes) {
      RETURN_IF_ERROR(handle_->sync_data());
    }
  }
  return extent;
}

Result<void> DataFileWriter::write_buffer() {
  if (handle_ == nullptr) {
    ASSIGN_OR_RETURN(handle_, file_system_.open_file(temporary_path_, OpenMode::kCreate));
  }
  if (!buffer_.empty()) RETURN_IF_ERROR(handle_->write_bytes(file_->size_bytes, buffer_));
  file_->size_bytes += buffer_.size();
  buffer_.clear();
  return {};
}

Result<void> DataFileWriter::commit_file() {
  RETURN_IF_ERROR(write_buffer());
  RETURN_IF_ERROR(handle_->sync_data());
  RETURN_IF_ERROR(file_system_.rename_file(temporary_path_, file_->path));
  is_committed_ = true;
  return {};
}

}  // namespace nyala::storage
