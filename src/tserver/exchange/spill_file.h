// Disk space for the outputs of tasks that do not fit into memory.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "io/file_system.h"

namespace nyala {

/// Thread-safe. Spills may take half of the space that would be free without them, less a reserve,
/// so that the log and the flushes keep the rest.
class SpillDirectory {
 public:
  static constexpr uint64_t kReserveBytes = 64 << 20;

  SpillDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

 private:
  friend class SpillFile;

  /// The file has no name, so it ends with its last user or with the process.
  Result<std::shared_ptr<File>> create_file();
  Result<void> reserve_bytes(uint64_t size_bytes);

  FileSystem& file_system_;
  const std::string path_;
  std::atomic<uint64_t> used_bytes_ = 0;
  /// All files have one name while they are created.
  std::mutex creation_mutex_;
};

/// Methods block. One thread appends at a time, and any may read what has been appended.
class SpillFile {
 public:
  struct Extent {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    uint64_t checksum = 0;
  };

  explicit SpillFile(SpillDirectory& directory) : directory_(directory) {}
  SpillFile(const SpillFile&) = delete;
  ~SpillFile() { directory_.used_bytes_ -= size_bytes_; }

  /// Errors: kLimitExceeded beyond the quota, and those of File.
  Result<Extent> append_bytes(std::string_view bytes);
  Result<std::string> read_extent(const Extent& extent) const;
  uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  SpillDirectory& directory_;
  std::shared_ptr<File> file_;
  uint64_t size_bytes_ = 0;
};

}  // namespace nyala
