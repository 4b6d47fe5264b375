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
  uint64_t row_count = 0;
  /// They have changed within MatchRequest::min_block_age.
  bool is_recent = false;
};

/// A block that may differ between its entry and the snapshot.
struct ChangedBlock {
  uint32_t segment_index = 0;
  uint32_t block_index = 0;
  /// The segment's timestamp.
  Timestamp origin;
};

/// An entry that covers blocks of a scan.
struct CacheHit {
  std::shared_ptr<const CacheEntry> entry;
  /// By segment.
  std::vector<SelectedRange> ranges;
  /// In the order of the segments. Unless it is empty, the entry needs a correction.
  std::vector<ChangedBlock> changed_blocks;
  /// The latest count of the blocks.
  uint64_t row_count = 0;
};

/// Every selected block is in exactly one element of one member.
struct CacheMatch {
  /// In the order of PlanLookup::entries.
  std::vector<CacheHit> hits;
  std::vector<MissedRange> missed_ranges;
  /// They need a conjunct that entries do not apply, or PlanLookup::builds_recent_blocks.
  std::vector<SelectedRange> uncacheable_ranges;
};

struct MatchRequest {
  const DirectoryList& directories;
  /// In the order of RangePruner.
  std::span<const SelectedRange> ranges;
  /// The conjuncts that entries apply or slice by.
  ConjunctSet entry_conjuncts = 0;
  /// Those that the entries refer to.
  std::span<const ColumnId> columns;
  Duration min_block_age{};
  /// The limit on the size of a MissedRange.
  uint32_t max_block_count = 1;
};

/// Returns the conjuncts that are undecided in more than half of the blocks.
ConjunctSet choose_entry_conjuncts(std::span<const SelectedRange> ranges);

/// An entry hits if the scan selects each of its blocks, and needs only `entry_conjuncts` there. It
/// updates the mutable members of the entries.
CacheMatch match_entries(const MatchRequest& request, const PlanLookup& lookup);

}  // namespace nyala::exec
