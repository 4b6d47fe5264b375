// Loads what several key lookups will read, in three batches of reads instead of four per key.
#pragma once

#include <span>
#include <vector>

#include "storage/cache/page_loader.h"
#include "storage/write/write_plan.h"

namespace nyala::storage {

/// A block whose key bounds include a key.
struct KeyCandidate {
  KeySegment segment;
  HashedKey key;
  /// Of the operation, whose input columns are needed too if the block has the key.
  const WritePlan* plan = nullptr;
  const ValueView* values = nullptr;
};

/// Returns true if the lookup of `candidate` would read a file.
bool needs_loading(const ColumnLayout& layout, const KeyCandidate& candidate);

/// Caches the Bloom filters of the candidates, and the slots and pages of those that pass theirs.
/// The pages that should_cache_lookup rejects are only left in `buffer`.
/// It pins nothing, so it is only a hint. Requires writer_mutex, and that the rowsets are pinned.
/// May release `lock` meanwhile. Errors: kCorruption, kIoError.
Result<void> load_candidates(StoreState& state, StoreLock& lock,
                             std::vector<KeyCandidate> candidates, ExtentBuffer& buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

}  // namespace nyala::storage
