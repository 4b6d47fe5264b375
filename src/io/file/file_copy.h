// Copies of whole files. Both functions block, and leave the directory unsynced.
#pragma once

#include <string>

#include "io/file_system.h"

namespace nyala {

/// Writes and syncs the contents of `source` under `target_path`.
Result<void> copy_file(FileSystem& file_system, const File& source, const std::string& target_path);

/// Links the immutable file `source_path`, or copies it if the file system has no such link.
/// `target_path` must not exist. An error can leave a part of the file there.
Result<void> link_or_copy_file(FileSystem& file_system, const std::string& source_path,
                               const std::string& target_path);

}  // namespace nyala
