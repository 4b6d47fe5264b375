#pragma once

#include "common/feature.h"

namespace nyala {

/// See protocol/write_fingerprint.h.
inline constexpr Feature kTaggedFingerprintsFeature{.version = 6,
                                                    .name = "fingerprints with a definition tag"};

}  // namespace nyala
