// The versions of the wire protocol. docs/internals/formats/common.md has the rules for adding one.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/result.h"

namespace nyala {

/// An inclusive range, as it is sent in the greeting of a connection.
struct ProtocolVersions {
  uint8_t newest;
  uint8_t oldest;
};

inline constexpr ProtocolVersions kSupportedProtocolVersions{.newest = 3, .oldest = 3};

/// Returns the newest version in both ranges, which both ends of a connection compute alike, or
/// kUnsupported.
inline Result<uint8_t> negotiate_protocol_version(ProtocolVersions local, ProtocolVersions remote) {
  const uint8_t version = std::min(local.newest, remote.newest);
  if (version >= std::max(local.oldest, remote.oldest)) return version;
  return make_error(ErrorCode::kUnsupported,
                    "no common protocol version: this program has {} to {}, and the peer {} {}; "
                    "upgrade the older one",
                    local.oldest, local.newest, version < local.oldest ? "at most" : "at least",
                    version < local.oldest ? remote.newest : remote.oldest);
}

}  // namespace nyala
