// Disk space for the state and the outputs of tasks that do not fit into memory.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "exec/query/spill_file.h"
#include "io/file_system.h"

namespace nyala {

/// Thread-safe. Spills may take half of the space that would be free without them, less a reserve,
/// so that the log and the flushes keep the rest.
class SpillDirectory {
 public:
  static constexpr uint64_t kReserveBytes = 64 << 20;

  SpillDirectory(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  /// Costs nothing until the first append. The file has no name, so it ends with the result or with
  /// the process. Its errors: kLimitExceeded beyond the quota, kCorruption, and those of File.
  std::unique_ptr<SpillFile> create_file();

 private:
  class PagedFile;

  Result<std::shared_ptr<File>> open_unnamed_file();
  Result<void> reserve_bytes(uint64_t size_bytes);

  FileSystem& file_system_;
  const std::string path_;
  /// Shared, because the files of queued jobs are destroyed after the directory.
  const std::shared_ptr<std::atomic<uint64_t>> used_bytes_ =
      std::make_shared<std::atomic<uint64_t>>();
  /// All files have one name while they are created.
  std::mutex creation_mutex_;
};

}  // namespace nyala
