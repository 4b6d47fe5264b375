// docs/internals/versions.md says how to add a feature.
#pragma once

#include <string_view>

#include "common/cluster_version.h"

namespace nyala {

/// A message, a stored format or a behavior that no process may produce before every process of
/// its cluster supports it. Each is a constant in a header of its own component.
struct Feature {
  ClusterVersion version;
  /// Unique. It appears in error messages, and is neither sent nor stored.
  std::string_view name;
};

}  // namespace nyala
