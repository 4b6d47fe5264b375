// The bytes of a metadata file, for storage that is no FileSystem. See write_metadata_file.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

std::string encode_metadata(uint32_t format_version, std::string_view contents);

/// Returns the contents within `bytes`. `path` is for the errors, which are kCorruption, and
/// kUnsupported for a format version above `max_format_version`.
Result<std::string_view> decode_metadata(std::string_view bytes, std::string_view path,
                                         uint32_t max_format_version);

}  // namespace nyala
