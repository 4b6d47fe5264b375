// The check of every path that a user supplies.
#pragma once

#include <string_view>

#include "common/result.h"

namespace nyala {

/// Fails with kInvalidArgument for a URI, which the kernel would resolve as a relative path. That
/// includes "s3:/bucket", to which path libraries shorten "s3://bucket", and "host:/directory".
inline Result<void> check_local_path(std::string_view path) {
  if (!path.substr(0, path.find('/')).ends_with(':')) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:?} is a URI, and only local paths are supported; start the path with ./ if "
                    "it names a local file",
                    path);
}

}  // namespace nyala
