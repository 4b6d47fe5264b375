// Divides the blocks of a scan into those that cache entries cover and those that it must read.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exec/cache/scan_cache.h"
#include "exec/plan/range_pruning.h"

namespace nyala::exec {

using DirectoryList = std::vector<std::unique_ptr<BlockDirectory>>;

/// Blocks that a new entry could hold.
struct MissedRange {
  SelectedRange range;
  /// The greatest BlockVersion::changed_at, which is not after the snapshot.
  Timestamp changed_at;
  uint64_t row_count = 0;
};

/// Every selected block is in exactly one element of one member.
struct CacheMatch {
  CacheEntryList hits;
  std::vector<MissedRange> missed_ranges;
  /// They have changed recently, or need a conjunct that entries do not apply.
  std::vector<SelectedRange> uncacheable_ranges;
};

struct MatchRequest {
  const DirectoryList& directories;
  /// In the order of RangePruner.
  std::span<const SelectedRange> ranges;
  /// The conjuncts that entries apply or slice by.
  ConjunctSet entry_conjuncts = 0;
  /// Those that the scan refers to.
  std::span<const ColumnId> columns;
  Duration min_block_age{};
  /// The limit on the size of a MissedRange.
  uint32_t max_block_count = 1;
};

/// Returns the conjuncts that are undecided in more than half of the blocks.
ConjunctSet choose_entry_conjuncts(std::span<const SelectedRange> ranges);

/// An entry hits if the scan selects each of its blocks, needs only `entry_conjuncts` there, and
/// has a snapshot at or after the block's last change, which must be the one that the entry
/// recorded. It updates the mutable members of the entries.
CacheMatch match_entries(const MatchRequest& request, const PlanLookup& lookup);

}  // namespace nyala::exec
