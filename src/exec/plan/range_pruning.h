// Decides a filter for whole ranges of blocks, from their statistics and indexes.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "exec/block_directory.h"
#include "exec/plan/compiled_plan.h"
#include "exec/plan/index_filter.h"

namespace nyala::exec {

/// Bit i stands for CompiledPlan::conjuncts[i].
using ConjunctSet = uint64_t;
/// Further conjuncts are left to the executor.
inline constexpr size_t kMaxConjunctCount = 64;

/// Blocks that a scan needs.
struct SelectedRange {
  uint32_t directory_index = 0;
  BlockRange blocks;
  /// The other conjuncts are true for every visible row.
  ConjunctSet undecided_conjuncts = 0;
};

class RangePruner {
 public:
  explicit RangePruner(const CompiledPlan& plan) : plan_(plan) {}

  /// Call it for all directories before select_ranges, so that their cache misses overlap.
  void prefetch_index(const BlockDirectory& directory);
  /// Appends the parts of the directory's ranges that may have a matching row, in their order.
  /// May read index files. All directories must be of one table.
  void select_ranges(const BlockDirectory& directory, uint32_t directory_index,
                     std::vector<SelectedRange>& ranges);
  uint64_t get_pruned_block_count() const { return pruned_block_count_; }

 private:
  void set_directory(const BlockDirectory& directory);
  /// Sets candidate_blocks_, and returns the part of `range` from its first to its last candidate.
  BlockRange narrow_range(BlockRange range);
  /// Extends the last of `ranges` instead, if `range` continues it.
  static void append_range(const SelectedRange& range, std::vector<SelectedRange>& ranges);
  /// Returns those of `conjuncts` that are undecided, or nothing if one of them cannot be true.
  std::optional<ConjunctSet> decide_conjuncts(BlockRange range, ConjunctSet conjuncts);
  /// Returns those of `conjuncts` that are undecided in the first and the last block of `range`.
  ConjunctSet find_undecidable_conjuncts(BlockRange range, ConjunctSet conjuncts);
  /// Halves `range` until `open_conjuncts` are decided. The others of `range` stay undecided.
  void split_range(SelectedRange range, ConjunctSet open_conjuncts,
                   std::vector<SelectedRange>& ranges);

  const CompiledPlan& plan_;
  const BlockDirectory* directory_ = nullptr;
  /// Derived for the first directory.
  IndexFilter index_filter_;
  /// With an index filter: its result for the rowset candidate_rowset_index_ of directory_.
  BlockSet candidate_blocks_;
  std::optional<uint32_t> candidate_rowset_index_;
  /// The conjunct that last pruned a range. It is tried first.
  ConjunctSet pruning_conjunct_ = 0;
  uint64_t pruned_block_count_ = 0;
  std::deque<BlockDirectory::StringScratch> string_bounds_;
};

}  // namespace nyala::exec
