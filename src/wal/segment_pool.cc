#include "wal/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/resource_errors.h"
#include "wal/wal_recovery.h"

namespace nyala {
namespace {

/// Segments are released in bursts, as the flushes that they wait for complete.
constexpr size_t kMaxSpareFileCount = 4;
constexpr uint64_t kZeroFillBytes = 1 << 20;

Result<void> remove_files(FileSystem& file_system, const std::string& directory,
                          const std::vector<std::string>& paths) {
  for (const std::string& path : paths) RETURN_IF_ERROR(file_system.remove_path(path));
  return file_system.sync_directory(directory);
}

Result<std::shared_ptr<LogFile>> create_file(FileSystem& file_system, const std::string& directory,
                                             const std::string& path, uint64_t size_bytes,
                                             bool is_zero_filled) {
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, file_system.open_file(path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->resize_file(size_bytes));
  const std::string zeros(is_zero_filled ? std::min(size_bytes, kZeroFillBytes) : 0, '\0');
  for (uint64_t offset = 0; is_zero_filled && offset < size_bytes; offset += zeros.size()) {
    RETURN_IF_ERROR(
        file->write_bytes(offset, std::string_view(zeros).substr(0, size_bytes - offset)));
    // Syncing each part keeps the log's own writes from queueing behind the whole file.
    RETURN_IF_ERROR(file->sync_data());
  }
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(file_system.sync_directory(directory));
  return std::make_shared<LogFile>(path, std::move(file), size_bytes);
}

}  // namespace

SegmentPool::SegmentPool(Environment& environment, std::string directory,
                         std::vector<std::string> unused_paths, std::shared_ptr<LogFile> spare_file,
                         std::shared_ptr<LogFile> reserve_file, uint64_t reserve_bytes,
                         std::function<void()> on_ready)
    : environment_(environment),
      directory_(std::move(directory)),
      unused_paths_(std::move(unused_paths)),
      on_ready_(std::move(on_ready)),
      reserve_file_(std::move(reserve_file)),
      reserve_bytes_(reserve_bytes) {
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
  std::shared_ptr<LogFile> log_file = std::move(*largest);
  spare_files_.erase(largest);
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
  if (get_spare_bytes() < size_bytes) return start_creation(size_bytes, is_zero_filled, false);
  if (get_reserve_bytes() < reserve_bytes_) return start_creation(reserve_bytes_, false, true);
  error_.reset();
}

void SegmentPool::start_creation(uint64_t size_bytes, bool is_zero_filled, bool is_reserve) {
  is_task_running_ = true;
  std::string path = fmt::format("{}/{}{:016x}{}", directory_, kSegmentFilePrefix,
                                 environment_.draw_secret(), is_reserve ? kReserveFileSuffix : "");
  environment_.get_executor().submit_task(
      TaskPriority::kWrite, [this, path = std::move(path), size_bytes, is_zero_filled, is_reserve] {
        FileSystem& file_system = environment_.get_file_system();
        auto created = create_file(file_system, directory_, path, size_bytes, is_zero_filled);
        if (!created && !file_system.remove_path(path)) {
          remove_path_in_background(environment_, TaskPriority::kMaintenance, path);
        }
        environment_.get_loop().post_task(
            [this, is_reserve, created = std::move(created)]() mutable {
              finish_creation(std::move(created), is_reserve);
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

void SegmentPool::finish_creation(Result<std::shared_ptr<LogFile>> created, bool is_reserve) {
  if (!finish_task(created.transform([](const auto&) {}))) return;
  if (is_reserve) {
    if (reserve_file_) remove_file(std::move(reserve_file_));
    reserve_file_ = *std::move(created);
  } else {
    // The other spare files are smaller.
    for (std::shared_ptr<LogFile>& spare : spare_files_) remove_file(std::move(spare));
    spare_files_ = {*std::move(created)};
  }
  on_ready_();
}

void SegmentPool::recycle_file(std::shared_ptr<LogFile> log_file, uint64_t size_bytes) {
  if (log_file.use_count() > 1 || log_file->size_bytes < size_bytes ||
      log_file->size_bytes >= 4 * size_bytes || spare_files_.size() >= kMaxSpareFileCount) {
    return remove_file(std::move(log_file));
  }
  spare_files_.push_back(std::move(log_file));
}

void SegmentPool::remove_file(std::shared_ptr<LogFile> log_file) {
  std::string path = log_file->path;
  remove_path_in_background(environment_, TaskPriority::kMaintenance, std::move(path),
                            std::move(log_file));
}

}  // namespace nyala
