// Merge compaction: replaces rowsets by sorted, disjoint ones without deleted rows.
#pragma once

#include <memory>

#include "storage/store_state.h"

namespace nyala::storage {

/// Returns true if the blocks of a rowset overlap so much that a merge will sort it.
inline bool is_unordered(bool is_clustered, const RowsetShape& shape) {
  return !is_clustered &&
         shape.overlap_depth > std::max<size_t>(kMaxClusteredDepth, shape.block_count / 2);
}

/// Returns StoreStatus::compaction_score.
double get_merge_score(const StoreState& state) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

// These require being the store's maintenance operation.

/// Recomputes what get_merge_score depends on.
void update_merge_score(StoreState& state);
/// Implements TabletStore::run_compaction.
Result<void> run_merge(const std::shared_ptr<StoreState>& state);

}  // namespace nyala::storage
