// The files that hold the staged chunks of large transactions, in a tablet's directory.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "common/ids.h"
#include "io/file_system.h"

namespace nyala {

/// An append-only file. Only its first `size_bytes` count: a replay rewrites the rest.
struct StagingFile {
  /// Of the log entry that created the file.
  LogIndex index;
  uint64_t size_bytes = 0;

  std::string get_name() const;
};

struct ChunkLocation {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
};

/// Keeps no file open. Thread-safe and blocking.
class StagingDirectory {
 public:
  StagingDirectory(FileSystem& file_system, std::string path)
      : file_system_(&file_system), path_(std::move(path)) {}

  /// Does not sync. After an error, `file` is unchanged.
  Result<ChunkLocation> append_chunk(StagingFile& file, std::string_view bytes) const;
  Result<SharedBytes> read_chunk(const StagingFile& file, const ChunkLocation& location) const;
  /// Must precede the flush that refers to `files`.
  Result<void> sync_files(std::span<const StagingFile> files) const;
  /// True once a sync by any copy of this object has failed. The kernel may have dropped the
  /// unwritten pages, so a later sync proves nothing, and the log must be replayed.
  bool may_have_lost_writes() const { return *may_have_lost_writes_; }
  /// Removes the files of entries through `last_index`, except for `kept_files`.
  Result<void> remove_other_files(std::span<const StagingFile> kept_files,
                                  LogIndex last_index) const;
  Result<void> remove_file(const StagingFile& file) const;
  Result<std::shared_ptr<File>> open_file(const StagingFile& file, OpenMode mode) const;

 private:
  FileSystem* file_system_;
  std::string path_;
  std::shared_ptr<std::atomic<bool>> may_have_lost_writes_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace nyala
