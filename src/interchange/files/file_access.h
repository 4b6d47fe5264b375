// Files that are named by a local path or by s3://BUCKET/KEY. All functions are thread-safe.
// See docs/guide/object-storage.md.
#pragma once

#include <arrow/filesystem/type_fwd.h>
#include <arrow/io/type_fwd.h>

#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace nyala {

inline bool is_object_uri(std::string_view path) { return path.starts_with("s3://"); }

/// As check_local_path, but it accepts an object's URI. The error for one that may contain
/// credentials does not quote it.
Result<void> check_file_path(std::string_view path);

struct ResolvedPath {
  std::shared_ptr<arrow::fs::FileSystem> file_system;
  std::string path;
};

/// Requires is_object_uri. Fails unless the environment names the endpoint.
Result<ResolvedPath> resolve_object_uri(const std::string& uri);
/// A process that has used an object must call it before it exits, once no stream exists.
void close_object_storage();

struct FileEntry {
  /// Relative to the listed directory.
  std::string name;
  bool is_directory = false;
  uint64_t size_bytes = 0;
  /// Nanoseconds since 1970.
  int64_t modification_time = 0;
};

/// kNotFound if `path` is absent.
Result<FileEntry> get_file_entry(const std::string& path);
/// Returns 0 after an error.
inline uint64_t get_file_size(const std::string& path) {
  return get_file_entry(path).value_or(FileEntry()).size_bytes;
}
/// Returns the entries in the order of their names, and none for an absent directory.
Result<std::vector<FileEntry>> list_file_entries(const std::string& directory, bool is_recursive);
/// kNotFound if `path` is absent.
Result<std::shared_ptr<arrow::io::RandomAccessFile>> open_input_stream(const std::string& path);
/// Removes a file or a directory tree. Succeeds if `path` is absent.
Result<void> remove_file_tree(const std::string& path);

}  // namespace nyala
