#include "common/cluster_version.h"

#include <algorithm>

namespace nyala {

std::string format_as(VersionRange range) {
  return range.oldest == range.newest ? fmt::format("{}", range.newest)
                                      : fmt::format("{} to {}", range.oldest, range.newest);
}

Result<ClusterVersion> negotiate_version(VersionRange local, VersionRange remote) {
  const ClusterVersion version = std::min(local.newest, remote.newest);
  if (version >= std::max(local.oldest, remote.oldest)) return version;
  if (remote.newest < kFirstRollingVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "the peer runs Nyala 0.{}, which cannot run beside this release: stop every "
                      "server, gateway and client, upgrade them all, and start them again",
                      remote.newest);
  }
  return make_error(
      ErrorCode::kUnsupported,
      "no common cluster version: this program accepts {} and the peer {}: upgrade {}", local,
      remote, version == local.newest ? "this program" : "the peer");
}

}  // namespace nyala
