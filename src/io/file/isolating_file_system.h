// The real implementation of disk_isolation.h. Internal to src/io.
#pragma once

#include <deque>
#include <shared_mutex>

#include "io/file/disk_threads.h"

namespace nyala {

/// Runs the operations of `base` on the threads of the disk that has their path, and the others on
/// the calling thread. Thread-safe.
class IsolatingFileSystem final : public FileSystem, public DiskIsolator {
 public:
  explicit IsolatingFileSystem(FileSystem& base,
                               Duration poll_interval = DiskWatchdog::kPollInterval)
      : base_(base), poll_interval_(poll_interval) {}

  IsolatedDisk& isolate_disk(const std::string& root_directory) override;
  /// Waits for the abandoned operations, which may still hold buffers of their callers' pools.
  void stop_threads();

  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<void> rename_file(const std::string& source, const std::string& target) override;
  Result<void> link_file(const std::string& source, const std::string& target) override;
  Result<void> remove_path(const std::string& path) override;
  Result<void> create_directories(const std::string& path) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<uint64_t> get_free_bytes(const std::string& path) override;
  Result<void> lock_directory(const std::string& path) override;

 private:
  /// Returns the disk with the longest root directory that contains `path`, or null.
  DiskThreads* find_disk(std::string_view path);
  template <typename Method>
  auto run_operation(Method method, const std::string& path, const auto&... arguments);

  FileSystem& base_;
  const Duration poll_interval_;
  std::shared_mutex mutex_;
  std::deque<DiskThreads> disks_;  ///< Guarded by mutex_.
};

}  // namespace nyala
