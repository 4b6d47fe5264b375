#pragma once

#include "common/feature.h"

namespace nyala {

/// See WriteSpec::uses_provisional_tombstones.
inline constexpr Feature kProvisionalTombstonesFeature{.version = 7,
                                                       .name = "provisional tombstones"};

}  // namespace nyala
