// The memory and the sizes of the load files that a server builds.
#pragma once

#include "tserver/flow/memory_budget.h"

namespace nyala {

struct LoadLimits {
  /// Responses are delayed while the builds hold more compressed writes than this.
  size_t max_held_bytes = 0;
  /// For the uncompressed writes of the jobs that are writing their files together.
  size_t max_running_bytes = 0;
  /// For one build. A smaller one than the minimum is not worth its syncs, and fails.
  size_t min_build_bytes = 0;
  size_t max_build_bytes = 0;
  size_t max_build_row_count = 0;
  /// Of a transfer.
  size_t chunk_bytes = 0;
};

LoadLimits choose_load_limits(const MemoryBudget& budget, const StorageOptions& storage,
                              size_t min_build_bytes);

}  // namespace nyala
