// The number that versions a cluster's messages and stored files.
#pragma once

#include <cstdint>
#include <string>

#include "common/result.h"

namespace nyala {

/// Nyala 0.N.0 introduced version N.
using ClusterVersion = uint8_t;

/// Programs of earlier versions cannot run in one cluster with any other version.
inline constexpr ClusterVersion kFirstRollingVersion = 5;

/// The cluster versions at which a program can run, inclusive.
struct VersionRange {
  ClusterVersion oldest;
  ClusterVersion newest;
};

inline constexpr VersionRange kSupportedVersions{.oldest = 6, .newest = 7};

/// Returns "5" or "5 to 6".
std::string format_as(VersionRange range);

/// Returns the newest version in both ranges, which both ends of a connection compute alike, or
/// kUnsupported.
Result<ClusterVersion> negotiate_version(VersionRange local, VersionRange remote);

}  // namespace nyala
