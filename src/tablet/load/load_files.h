// The load files in a tablet's directory, from their arrival until the log no longer needs them.
#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "replication/state_machine.h"

namespace nyala {

struct LoadFileId {
  std::string get_name() const;

  /// An entry with a later timestamp does not attach the file.
  Timestamp expiry;
  uint64_t nonce = 0;

  friend bool operator==(const LoadFileId&, const LoadFileId&) = default;
};

/// A file has its name only once it is complete and synced. It stays until a flush covers the entry
/// that names it, or its expiry. Thread-safe. The methods that return a Result block.
class LoadFiles {
 public:
  LoadFiles(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  std::string get_path(LoadFileId id) const { return directory_ + "/" + id.get_name(); }

  /// Call it before a file is created. Returns kDiskFull unless `size_bytes` leave a margin.
  Result<void> prepare_file(uint64_t size_bytes);
  /// Writes a part of a copy. The parts must come in order.
  Result<void> write_chunk(LoadFileId id, uint64_t offset, std::string_view bytes);
  /// Gives the copy its name, durably. Returns kCorruption unless it has `hash`.
  Result<void> commit_copy(LoadFileId id, uint64_t hash);
  /// Makes the file that a LoadFileWriter has written to get_path durable.
  Result<void> commit_built_file() { return file_system_.sync_directory(directory_); }
  /// Errors: kNotFound.
  Result<std::shared_ptr<File>> open_file(LoadFileId id) const;
  static Result<uint64_t> hash_file(const File& file);

  /// Opens every complete file.
  Result<std::vector<CheckpointFile>> open_files() const;
  /// Also removes a partial copy.
  Result<void> remove_file(LoadFileId id);
  /// Removes `attached_files`, and the files that have expired by `flushed_time`.
  Result<void> remove_obsolete_files(std::span<const LoadFileId> attached_files,
                                     Timestamp flushed_time);
  /// Removes the partial files from before a restart. Call it before the other methods.
  Result<void> recover_files();

 private:
  Result<std::vector<std::string>> list_names() const;

  FileSystem& file_system_;
  const std::string directory_;
  /// Spares the flushes and copies of most tablets a listing.
  std::atomic<bool> may_have_files_ = false;
};

}  // namespace nyala
