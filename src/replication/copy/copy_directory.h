// The files of a replica copy in progress.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "io/file_system.h"
#include "replication/state_machine.h"

namespace nyala {

/// A part of one of a checkpoint's files.
struct FileRange {
  uint32_t file_index = 0;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  /// An earlier attempt may have written the range. Only a comparison with the source shows that.
  bool is_present = false;
};

/// Returns the XXH3-64 of a range of `file`. Blocks.
Result<uint64_t> hash_file_range(const File& file, uint64_t offset, uint64_t size_bytes);

/// The methods block. The const ones may run concurrently, for ranges that do not overlap.
class CopyDirectory {
 public:
  /// Makes `path` a directory with exactly the names of `files`, whose handles are ignored. A file
  /// that exists already keeps its contents, up to the expected size.
  static Result<CopyDirectory> open_directory(FileSystem& file_system, std::string path,
                                              std::vector<CheckpointFile> files);

  /// Together they cover every file. None is empty.
  std::span<const FileRange> get_initial_ranges() const { return initial_ranges_; }
  Result<uint64_t> hash_range(const FileRange& range) const;
  Result<void> write_chunk(uint32_t file_index, uint64_t offset, std::string_view chunk) const;
  /// Makes the files and the directory durable.
  Result<void> sync_files(FileSystem& file_system) const;

 private:
  Result<void> open_file(FileSystem& file_system, uint32_t file_index, bool exists);

  std::string path_;
  std::vector<CheckpointFile> files_;
  std::vector<FileRange> initial_ranges_;
};

}  // namespace nyala
