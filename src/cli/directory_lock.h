// Serializes the commands that change one directory.
#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>
#include <utility>

#include "common/result.h"

namespace nyala {

/// An advisory lock, held until the object is destroyed. The default object holds none.
class DirectoryLock {
 public:
  /// Waits until no other process or thread holds the lock.
  static Result<DirectoryLock> acquire_lock(const std::filesystem::path& directory) {
    DirectoryLock lock;
    lock.descriptor_ = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    while (lock.descriptor_ < 0 || flock(lock.descriptor_, LOCK_EX) != 0) {
      if (errno == EINTR && lock.descriptor_ >= 0) continue;
      return make_error(ErrorCode::kIoError, "cannot lock {}: {}", directory.string(),
                        std::strerror(errno));
    }
    return lock;
  }

  /// True if any process holds a shared or exclusive lock.
  static bool is_locked(const std::filesystem::path& directory) {
    DirectoryLock lock;
    lock.descriptor_ = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    return flock(lock.descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  }

  DirectoryLock() = default;
  DirectoryLock(DirectoryLock&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~DirectoryLock() {
    if (descriptor_ >= 0) close(descriptor_);
  }

 private:
  int descriptor_ = -1;
};

}  // namespace nyala
