#include "wal/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/resource_errors.h"
#include "wal/wal_recovery.h"

namespace nyala {
namespace {

/// Segments are released in bursts, as the flushes that they wait for complete.
constexpr size_t kRetainedSpareFileCount = 4;
/// Removing a large file can stall the disk for over 10 ms. See journal/wal-maintenance.md.
constexpr size_t kMeanTicksPerRemoval = 128;
constexpr uint64_t kMinZeroFillBytes = 64 << 10;
constexpr uint64_t kZeroFillSyncBytes = 1 << 20;

Result<void> remove_files(FileSystem& file_system, const std::string& directory,
                          const std::vector<std::string>& paths) {
  for (const std::string& path : paths) RETURN_IF_ERROR(file_system.remove_path(path));
  return file_system.sync_directory(directory);
}

Result<std::shared_ptr<LogFile>> create_file(FileSystem& file_system, const std::string& directory,
                                             const std::string& path, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, file_system.open_file(path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->resize_file(size_bytes));
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return std::make_shared<LogFile>(path, std::move(file), size_bytes);
}

Result<void> write_zeros(File& file, uint64_t begin, uint64_t end) {
  const std::string zeros(std::min(end - begin, kZeroFillSyncBytes), '\0');
  for (uint64_t offset = begin; offset < end; offset += zeros.size()) {
    RETURN_IF_ERROR(file.write_bytes(offset, std::string_view(zeros).substr(0, end - offset)));
    // Syncing each part keeps the log's own writes from queueing behind all of them.
    RETURN_IF_ERROR(file.sync_data());
  }
  return {};
}

}  // namespace

SegmentPool::SegmentPool(Environment& environment, std::string directory,
                         std::vector<std::string> unused_paths, std::shared_ptr<LogFile> spare_file,
                         std::function<void()> on_ready)
    : environment_(environment),
      directory_(std::move(directory)),
      unused_paths_(std::move(unused_paths)),
      on_ready_(std::move(on_ready)) {
  if (spare_file) spare_files_.push_back(std::move(spare_file));
}

uint64_t SegmentPool::get_spare_bytes() const {
  return spare_files_.empty()
             ? 0
             : std::ranges::max(spare_files_, {}, &LogFile::size_bytes)->size_bytes;
}

std::shared_ptr<LogFile> SegmentPool::take_file(uint64_t min_bytes) {
  const auto largest = std::ranges::max_element(spare_files_, {}, &LogFile::size_bytes);
  if (largest == spare_files_.end() || (*largest)->size_bytes < min_bytes) return nullptr;
  return extract_spare_file(*largest);
}

std::shared_ptr<LogFile> SegmentPool::extract_spare_file(std::shared_ptr<LogFile> log_file) {
  std::erase(spare_files_, log_file);
  if (log_file == unfilled_file_) unfilled_file_.reset();
  return log_file;
}

void SegmentPool::clean_directory() {
  is_task_running_ = true;
  environment_.get_executor().submit_task(TaskPriority::kWrite, [this] {
    Result<void> removed = remove_files(environment_.get_file_system(), directory_, unused_paths_);
    environment_.get_loop().post_task([this, removed = std::move(removed)] {
      is_directory_clean_ = finish_task(removed);
      if (is_directory_clean_) on_ready_();
    });
  });
}

void SegmentPool::prepare_file(uint64_t size_bytes, bool is_zero_filled) {
  if (is_task_running_) return;
  if (!is_directory_clean_) return clean_directory();
  if (get_spare_bytes() >= size_bytes) return error_.reset();
  is_task_running_ = true;
  std::string path =
      fmt::format("{}/{}{:016x}", directory_, kSegmentFilePrefix, environment_.draw_secret());
  environment_.get_executor().submit_task(
      TaskPriority::kWrite, [this, path = std::move(path), size_bytes, is_zero_filled] {
        FileSystem& file_system = environment_.get_file_system();
        auto created = create_file(file_system, directory_, path, size_bytes);
        if (!created && !file_system.remove_path(path)) {
          remove_path_in_background(environment_, TaskPriority::kMaintenance, path);
        }
        environment_.get_loop().post_task(
            [this, is_zero_filled, created = std::move(created)]() mutable {
              finish_creation(std::move(created), is_zero_filled);
            });
      });
}

bool SegmentPool::finish_task(const Result<void>& result) {
  is_task_running_ = false;
  if (result) {
    error_.reset();
  } else if (!std::exchange(error_, result.error())) {
    spdlog::error("cannot prepare a WAL segment, and will retry: {}", result.error());
  }
  return result.has_value();
}

void SegmentPool::finish_creation(Result<std::shared_ptr<LogFile>> created, bool is_zero_filled) {
  if (!finish_task(created.transform([](const auto&) {}))) return;
  unfilled_file_ = is_zero_filled ? *created : nullptr;
  filled_bytes_ = 0;
  spare_files_.push_back(*std::move(created));
  on_ready_();
}

void SegmentPool::continue_zero_fill(uint64_t size_bytes) {
  is_task_running_ = true;
  // The log must not take the file while zeros are being written to it.
  std::shared_ptr<LogFile> log_file = extract_spare_file(unfilled_file_);
  const uint64_t begin = filled_bytes_;
  filled_bytes_ = std::min(log_file->size_bytes, begin + size_bytes);
  environment_.get_executor().submit_task(
      TaskPriority::kWrite,
      [this, log_file = std::move(log_file), begin, end = filled_bytes_] mutable {
        Result<void> written = write_zeros(*log_file->file, begin, end);
        environment_.get_loop().post_task(
            [this, log_file = std::move(log_file), written = std::move(written)] mutable {
              if (!finish_task(written)) return remove_file(std::move(log_file));
              if (filled_bytes_ < log_file->size_bytes) unfilled_file_ = log_file;
              spare_files_.push_back(std::move(log_file));
              on_ready_();
            });
      });
}

void SegmentPool::recycle_file(std::shared_ptr<LogFile> log_file, uint64_t size_bytes) {
  if (log_file.use_count() > 1 || log_file->size_bytes < size_bytes) {
    return remove_file(std::move(log_file));
  }
  spare_files_.push_back(std::move(log_file));
}

void SegmentPool::handle_tick(uint64_t segment_bytes, uint64_t written_bytes) {
  // At twice the log's rate, the file is filled well before the current segment is full.
  if (unfilled_file_ && !is_task_running_ && written_bytes != 0) {
    continue_zero_fill(std::max(2 * written_bytes, kMinZeroFillBytes));
  }
  if (spare_files_.size() < 2) return;
  uint64_t spare_bytes = 0;
  for (const auto& log_file : spare_files_) spare_bytes += log_file->size_bytes;
  const auto smallest = std::ranges::min(spare_files_, {}, &LogFile::size_bytes);
  // At random ticks, because servers that share a disk have surplus files at the same time.
  if (smallest->size_bytes < segment_bytes ||
      (spare_bytes > kRetainedSpareFileCount * segment_bytes &&
       environment_.get_random().draw_below(kMeanTicksPerRemoval) == 0)) {
    remove_file(extract_spare_file(smallest));
  }
}

void SegmentPool::remove_file(std::shared_ptr<LogFile> log_file) {
  std::string path = log_file->path;
  remove_path_in_background(environment_, TaskPriority::kMaintenance, std::move(path),
                            std::move(log_file));
}

}  // namespace nyala
