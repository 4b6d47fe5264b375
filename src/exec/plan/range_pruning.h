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

/// Every row that may pass a filter. No block is both in a range and has a listed row.
struct BlockSelection {
  /// In the order of the directories and of their ranges.
  std::vector<SelectedRange> ranges;
  /// Single rows that an index has located, in that order too.
  std::vector<IndexedRow> rows;
  /// By element of `rows`.
  std::vector<uint32_t> row_directory_indexes;
  uint64_t pruned_block_count = 0;
};

/// Selects the blocks and rows of `directories`, which are of one table and may be null. May read
/// index files.
BlockSelection select_blocks(const CompiledPlan& plan,
                             std::span<const std::unique_ptr<BlockDirectory>> directories);

class RangePruner {
 public:
  explicit RangePruner(const CompiledPlan& plan) : plan_(plan) {}

  /// Appends the parts of the directory's ranges that may have a matching row, in their order.
  /// May read index files. All directories must be of one table.
  void select_ranges(const BlockDirectory& directory, uint32_t directory_index,
                     std::vector<SelectedRange>& ranges);
  /// Implements the function above. It overlaps the cache misses of the directories' indexes.
  BlockSelection select_blocks(std::span<const std::unique_ptr<BlockDirectory>> directories);
  uint64_t get_pruned_block_count() const { return block_count_ - selected_block_count_; }

 private:
  /// The ranges of a directory that the statistics of the conjuncts before the index leave.
  struct CandidateList {
    absl::InlinedVector<BlockRange, 8> ranges;
    /// By range.
    absl::InlinedVector<ConjunctSet, 8> undecided_conjuncts;
  };

  void set_directory(const BlockDirectory& directory);
  /// Also prefetches their index entries.
  void list_candidates(const BlockDirectory& directory, CandidateList& candidates);
  /// If `rows` is null, it selects the whole block of a row that the index has located.
  void select_candidates(const BlockDirectory& directory, uint32_t directory_index,
                         const CandidateList& candidates, std::vector<SelectedRange>& ranges,
                         std::vector<IndexedRow>* rows);
  /// Sets matches_. It reads no file for a rowset that the statistics of term_conjuncts_ exclude.
  void search_indexes(uint32_t rowset_index, std::span<const BlockRange> ranges);
  /// Sorts the rows of matches_, and replaces those of a block that has many by the whole block.
  void normalize_rows();
  /// Returns the part of `range` from its first to its last block in matches_.whole_blocks.
  BlockRange narrow_range(BlockRange range) const;
  /// Extends the last of `ranges` instead, if `range` continues it.
  void append_range(const SelectedRange& range, std::vector<SelectedRange>& ranges);
  /// Returns those of `conjuncts` that are undecided, or nothing if one of them cannot be true.
  std::optional<ConjunctSet> decide_conjuncts(BlockRange range, ConjunctSet conjuncts);
  /// Returns those of `conjuncts` that are undecided in the first and the last block of `range`.
  ConjunctSet find_undecidable_conjuncts(BlockRange range, ConjunctSet conjuncts);
  /// Halves `range` until `open_conjuncts` are decided. The others of `range` stay undecided.
  void split_range(SelectedRange range, ConjunctSet open_conjuncts,
                   std::vector<SelectedRange>& ranges);

  const CompiledPlan& plan_;
  const BlockDirectory* directory_ = nullptr;
  /// These three are derived for the first directory.
  IndexFilter index_filter_;
  /// The narrowest term of index_filter_, or null.
  const IndexFilter::Term* term_ = nullptr;
  /// The equalities of that term's column. A cached index decides them faster than statistics do.
  ConjunctSet term_conjuncts_ = 0;
  /// With an index filter: its result for the current rowset.
  IndexMatches matches_;
  /// The conjunct that last pruned a range. It is tried first.
  ConjunctSet pruning_conjunct_ = 0;
  /// The blocks of all directories so far, and those of them that were selected.
  uint64_t block_count_ = 0;
  uint64_t selected_block_count_ = 0;
  std::deque<BlockDirectory::StringScratch> string_bounds_;
};

}  // namespace nyala::exec
