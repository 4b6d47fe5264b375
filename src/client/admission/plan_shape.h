// A hash that is equal for the plans that differ only in their constants.
#pragma once

#include <cstdint>

#include "exec/scan_plan.h"

namespace nyala::client_internal {

/// Unlike absl::Hash, it is the same in every process.
constexpr uint64_t combine_hash(uint64_t hash, uint64_t value) {
  hash = (hash ^ value) * 0x9E37'79B9'7F4A'7C15;
  return hash ^ (hash >> 32);
}

/// Combines `hash` with the shape of `plan`, which includes the magnitudes of its limit and key
/// list.
uint64_t hash_shape(uint64_t hash, const ScanPlan& plan);

}  // namespace nyala::client_internal
