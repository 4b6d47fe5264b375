// Errors that come from a lack of resources or from the device, and say nothing about stored data.
#pragma once

#include <cerrno>
#include <memory>
#include <string>

#include "io/environment.h"

namespace nyala {

/// True if the same file operation may succeed later: the process lacked descriptors or memory
/// (kResourceExhausted) or space (kDiskFull), or the device reported an error (kIoError).
constexpr bool is_resource_error(const Error& error) {
  return error.code == ErrorCode::kResourceExhausted || error.code == ErrorCode::kDiskFull ||
         error.code == ErrorCode::kIoError;
}

/// Returns kResourceExhausted if `error_number` says that the process lacks descriptors, memory or
/// threads, and otherwise `other_code`.
constexpr ErrorCode classify_error_number(int error_number, ErrorCode other_code) {
  const bool is_exhausted = error_number == EMFILE || error_number == ENFILE ||
                            error_number == ENOMEM || error_number == ENOBUFS ||
                            error_number == EAGAIN;
  return is_exhausted ? ErrorCode::kResourceExhausted : other_code;
}

/// Removes a file or a directory tree on the executor, and retries a failure with backoff for about
/// a day. `open_file`, which may be null, is released on the executor too, because closing a
/// removed file frees its blocks. Requires that `path` is never created again.
void remove_path_in_background(Environment& environment, TaskPriority priority, std::string path,
                               std::shared_ptr<const void> open_file = nullptr);

}  // namespace nyala
