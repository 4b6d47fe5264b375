// Metadata files that can be replaced on a full disk, because a server cannot start without that.
// docs/internals/formats/common.md specifies the reserve file.
#pragma once

#include "io/file_system.h"

namespace nyala {

/// Like write_metadata_file, and also keeps the preallocated file `<path>.reserve`. On a full disk,
/// `contents` go there, unless they have more than doubled since the last write with space and
/// exceed `min_reserved_bytes`. Calls for one path must not overlap.
Result<void> write_reserved_metadata_file(FileSystem& file_system, const std::string& path,
                                          uint32_t format_version, std::string_view contents,
                                          size_t min_reserved_bytes = 0);

/// Returns the contents of the last write. The errors are those of read_metadata_file.
Result<std::string> read_reserved_metadata_file(FileSystem& file_system, const std::string& path,
                                                uint32_t max_format_version);

}  // namespace nyala
