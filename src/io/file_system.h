// Files. Nothing is durable until it is synced: data by File::sync_data, and creations, renames
// and removals by FileSystem::sync_directory. The simulator enforces both.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "common/result.h"

namespace nyala {

inline constexpr size_t kDiskBlockBytes = 4096;

/// Thread-safe. Methods block, so servers call them on an Executor. A file stays readable after it
/// is removed. Errors: kResourceExhausted, kDiskFull and kIoError; see resource_errors.h.
class File {
 public:
  virtual ~File() = default;

  /// Fills `output`. Returns kCorruption if the file ends first.
  virtual Result<void> read_bytes(uint64_t offset, std::span<char> output) const = 0;
  /// Starts to read the range in the background, so that a later read_bytes waits less. Returns
  /// true if it could fill `output` without waiting for the disk. Errors are left to read_bytes.
  virtual bool start_read(uint64_t offset, std::span<char> output) const { return false; }
  /// A hint that reads are not sequential, so that the system reads only what they request.
  virtual void disable_read_ahead() {}
  virtual Result<void> write_bytes(uint64_t offset, std::string_view bytes) = 0;
  /// After an error the unsynced writes may be lost, and no later sync makes them durable.
  virtual Result<void> sync_data() = 0;
  virtual Result<uint64_t> get_size() const = 0;
  /// Truncates, or extends with zeros and reserves the disk space. If the file was empty, it is
  /// also marked to be overwritten in place, where the file system allows that.
  virtual Result<void> resize_file(uint64_t size_bytes) = 0;

  /// Writes and syncs without blocking, bypassing the page cache, then runs `on_durable` on the
  /// event loop. Requires the loop's thread, `offset` and the size of `bytes` to be multiples of
  /// kDiskBlockBytes, and the file to outlive the write. Writes complete in submission order.
  /// A crash may keep any subset of the write's 512-byte sectors, and so may an error, after which
  /// the whole write can be repeated.
  virtual void write_durably(uint64_t offset, SharedBytes bytes,
                             std::move_only_function<void(Result<void>)> on_durable) = 0;
};

enum class OpenMode : uint8_t {
  kRead,       ///< kNotFound if absent.
  kReadWrite,  ///< kNotFound if absent.
  kCreate,     ///< Read and write. Truncates an existing file.
};

/// Thread-safe and blocking. Paths are separated by '/'.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  /// Replaces `target` atomically.
  virtual Result<void> rename_file(const std::string& source, const std::string& target) = 0;
  /// Gives the file `source` the second name `target`, which must not exist.
  virtual Result<void> link_file(const std::string& source, const std::string& target) = 0;
  /// Removes a file or a directory tree. Succeeds if `path` is absent.
  virtual Result<void> remove_path(const std::string& path) = 0;
  /// Creates `path` and its missing parents, durably.
  virtual Result<void> create_directories(const std::string& path) = 0;
  virtual Result<void> sync_directory(const std::string& path) = 0;
  /// Returns the sorted names of the entries. kNotFound if absent.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Result<uint64_t> get_free_bytes(const std::string& path) = 0;
  /// Excludes other processes until the FileSystem is destroyed. kAlreadyExists if one holds it.
  virtual Result<void> lock_directory(const std::string& path) = 0;
};

/// Replaces `path` atomically and durably with a magic number, `format_version`, a checksum and
/// `contents`.
Result<void> write_metadata_file(FileSystem& file_system, const std::string& path,
                                 uint32_t format_version, std::string_view contents);

/// Returns the contents. Errors: kNotFound, kCorruption, and kUnsupported for a format version
/// above `max_format_version`.
Result<std::string> read_metadata_file(FileSystem& file_system, const std::string& path,
                                       uint32_t max_format_version);

}  // namespace nyala
