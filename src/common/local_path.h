// The check of every path that a user supplies.
#pragma once

#include <algorithm>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// True if the colon at `colon_index` separates the hours and minutes of a date with a time of day,
/// such as "2027-01-08T10:30". Any one character may precede the hours.
inline bool is_timestamp_colon(std::string_view name, size_t colon_index) {
  constexpr std::string_view kPattern = "0000-00-00?00:00";
  constexpr size_t kPrefixLength = kPattern.find(':');
  if (colon_index < kPrefixLength) return false;
  return std::ranges::equal(name.substr(colon_index - kPrefixLength, kPattern.size()), kPattern,
                            [](char actual, char expected) {
                              if (expected == '0') return actual >= '0' && actual <= '9';
                              return expected == '?' || actual == expected;
                            });
}

/// Fails with kInvalidArgument for a URI or a remote path, which the kernel would resolve as a
/// relative path. These have a colon before the first slash: "s3://bucket", rclone's
/// "remote:bucket" and scp's "user@host:directory". A colon that is part of a timestamp is
/// accepted.
inline Result<void> check_local_path(std::string_view path) {
  const std::string_view name = path.substr(0, path.find('/'));
  const size_t colon_index = name.find(':');
  if (colon_index == std::string_view::npos) return {};
  if (is_timestamp_colon(name, colon_index) && !name.ends_with(':')) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:?} is a URI or a remote path, and only local paths are supported; start the "
                    "path with ./ if it names a local file",
                    path);
}

}  // namespace nyala
