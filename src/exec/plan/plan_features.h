// The features of scan plans and row operations. feature_checks.cc maps each kind to one.
#pragma once

#include "common/feature.h"

namespace nyala {

inline constexpr Feature kScalarExpressionsFeature{.version = 5, .name = "scalar expressions"};
inline constexpr Feature kTextExpressionsFeature{.version = 5, .name = "text expressions"};
inline constexpr Feature kBasicAggregatesFeature{.version = 5, .name = "basic aggregates"};
inline constexpr Feature kTombstoneReplacementFeature{
    .version = 6, .name = "replacement of a tombstone of the same version"};
/// ScanPlan::max_result_bytes and ScanPlan::block_sampling_factor.
inline constexpr Feature kScanBoundsFeature{.version = 7, .name = "bounded and sampled scans"};

}  // namespace nyala
