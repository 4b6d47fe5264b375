// Keeps a disk that hangs from blocking the threads that all disks share. See
// journal/design/hung-disks.md.
#pragma once

#include <string>

#include "io/file_system.h"

namespace nyala {

/// In every state but kActive, each operation on the disk fails at once with kIoError.
enum class IsolationState : uint8_t {
  kActive,
  /// The callers of the pending operations got kIoError. Those operations may still take effect.
  kSuspended,
  /// The same, for so long that the disk cannot be merely busy.
  kHung,
  /// All those operations have ended.
  kResumable,
};

/// Thread-safe. No method waits for the disk.
class IsolatedDisk {
 public:
  /// Call it about once a second.
  virtual IsolationState poll_state() = 0;
  /// Requires kResumable.
  virtual void resume_disk() = 0;

 protected:
  ~IsolatedDisk() = default;
};

/// A FileSystem that supports isolate_disk.
class DiskIsolator {
 public:
  virtual IsolatedDisk& isolate_disk(const std::string& root_directory) = 0;

 protected:
  ~DiskIsolator() = default;
};

/// Bounds how long the callers of later operations in `root_directory` wait, except for
/// File::write_durably. Repeated calls return the same object, which lives as long as
/// `file_system`.
inline IsolatedDisk& isolate_disk(FileSystem& file_system, const std::string& root_directory) {
  return dynamic_cast<DiskIsolator&>(file_system).isolate_disk(root_directory);
}

/// Compares the spellings, as isolate_disk does.
inline bool is_path_within(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) && (path.size() == directory.size() ||
                                         directory.ends_with('/') || path[directory.size()] == '/');
}

inline std::unexpected<Error> make_suspension_error(std::string_view root_directory) {
  return make_error(ErrorCode::kIoError, "the disk does not respond: path={}", root_directory);
}

}  // namespace nyala
