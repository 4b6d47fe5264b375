// The long strings that the writes at one timestamp have overwritten.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "common/ids.h"

namespace nyala::storage {

/// Detects repeated writes of one cell, such as appends, whose intermediate versions would take
/// memory that is quadratic in the size of the operations. Not thread-safe.
class OverwrittenCells {
 public:
  /// Shorter strings are not tracked.
  static constexpr int64_t kMinStringBytes = 128;

  /// Returns false if the set has the cell. A new `timestamp`, which is the caller's, clears it.
  bool add_cell(Timestamp timestamp, uint64_t block_id, uint32_t slot, size_t row) {
    if (std::exchange(timestamp_, timestamp) != timestamp) cells_.clear();
    return cells_.emplace(block_id, slot, static_cast<uint32_t>(row)).second;
  }
  void clear_cells() { cells_.clear(); }

 private:
  Timestamp timestamp_;
  absl::flat_hash_set<std::tuple<uint64_t, uint32_t, uint32_t>> cells_;
};

}  // namespace nyala::storage
