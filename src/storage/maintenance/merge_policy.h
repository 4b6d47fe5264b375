// Chooses the rowsets to merge. It is a pure function of their summaries.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace nyala::storage {

struct RowsetSummary {
  /// The key bounds, as ranks among the keys of the tablet in any consistent unit.
  size_t min_rank = 0;
  size_t max_rank = 0;
  /// The size relative to that of a full rowset.
  double fullness = 0;
  double deleted_share = 0;
  /// Its blocks overlap each other, one is oversized, or it is inherited.
  bool needs_rewrite = false;
  /// It may still grow, so its size and overlap are no reason to merge it.
  bool is_tail = false;
};

struct MergeChoice {
  /// From 1 up, the merge is worthwhile.
  double score = 0;
  /// Ascending. At most kMaxMergeInputCount.
  std::vector<size_t> rowset_indexes;
};

inline constexpr size_t kMaxMergeInputCount = 8;

/// Returns the merge with the highest score. Repeating the worthwhile merges terminates, and leaves
/// a number of overlapping rowsets that is logarithmic in the number of rowsets.
MergeChoice choose_merge(std::span<const RowsetSummary> rowsets);

/// Returns the most rowsets that overlap at one key, each of which a key lookup may probe, plus
/// those whose deleted rows make a merge worthwhile.
size_t count_merge_backlog(std::span<const RowsetSummary> rowsets);

}  // namespace nyala::storage
