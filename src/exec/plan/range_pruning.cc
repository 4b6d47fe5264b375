#include "exec/plan/range_pruning.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "exec/plan/block_pruning.h"
#include "exec/plan/sort_key_range.h"

namespace nyala::exec {

namespace {

/// With more located rows, reading the block's pages is faster than copying their cells.
constexpr size_t kMaxRowsPerBlock = 16;
/// How many directories ahead the index entries are prefetched.
constexpr size_t kPrefetchDistance = 3;

/// A top N skips most blocks by their statistics, which is faster than copying several rows of
/// each. With a SortKeyRange, it skips those rows too.
bool prefers_whole_blocks(const ScanPlan& plan, const IndexMatches& matches, size_t block_count) {
  constexpr size_t kMaxMeanRowCount = 2;
  constexpr size_t kRowsPerWholeBlock = 8;
  return !plan.is_aggregation && !plan.sort_keys.empty() &&
         !SortKeyRange::is_supported_plan(plan) &&
         matches.rows.size() + kRowsPerWholeBlock * matches.whole_blocks.count() >
             kMaxMeanRowCount * block_count;
}

bool is_equality_of_column(const Expression& conjunct, ColumnId column) {
  const auto is_column = [&](const Expression& argument) {
    return argument.kind == ExpressionKind::kColumn && argument.column == column;
  };
  return (conjunct.kind == ExpressionKind::kEqual || conjunct.kind == ExpressionKind::kIn) &&
         std::ranges::any_of(conjunct.arguments, is_column);
}

}  // namespace

BlockSelection select_blocks(const CompiledPlan& plan,
                             std::span<const std::unique_ptr<BlockDirectory>> directories) {
  return RangePruner(plan).select_blocks(directories);
}

void RangePruner::set_directory(const BlockDirectory& directory) {
  if (std::exchange(directory_, &directory) != nullptr) return;
  index_filter_ = IndexFilter(plan_.source.filter,
                              [&](ColumnId column) { return directory.is_indexed(column); });
  term_ = index_filter_.find_narrowest_term();
  if (term_ == nullptr) return;
  for (size_t index = 0; index < std::min(plan_.conjuncts.size(), kMaxConjunctCount); ++index) {
    if (is_equality_of_column(*plan_.nodes[plan_.conjuncts[index]].expression, term_->column)) {
      term_conjuncts_ |= ConjunctSet{1} << index;
    }
  }
}

void RangePruner::select_ranges(const BlockDirectory& directory, uint32_t directory_index,
                                std::vector<SelectedRange>& ranges) {
  CandidateList candidates;
  list_candidates(directory, candidates);
  select_candidates(directory, directory_index, candidates, ranges, /*rows=*/nullptr);
}

BlockSelection RangePruner::select_blocks(
    std::span<const std::unique_ptr<BlockDirectory>> directories) {
  BlockSelection selection;
  std::array<CandidateList, kPrefetchDistance + 1> lists;
  for (size_t next = 0; next < directories.size() + kPrefetchDistance; ++next) {
    if (next < directories.size() && directories[next] != nullptr) {
      list_candidates(*directories[next], lists[next % lists.size()]);
    }
    if (next < kPrefetchDistance) continue;
    const auto index = static_cast<uint32_t>(next - kPrefetchDistance);
    if (directories[index] == nullptr) continue;
    select_candidates(*directories[index], index, lists[index % lists.size()], selection.ranges,
                      &selection.rows);
    selection.row_directory_indexes.resize(selection.rows.size(), index);
  }
  selection.pruned_block_count = get_pruned_block_count();
  return selection;
}

void RangePruner::list_candidates(const BlockDirectory& directory, CandidateList& candidates) {
  set_directory(directory);
  candidates.ranges.clear();
  candidates.undecided_conjuncts.clear();
  const ConjunctSet all_conjuncts = plan_.conjuncts.size() >= kMaxConjunctCount
                                        ? ~ConjunctSet{0}
                                        : (ConjunctSet{1} << plan_.conjuncts.size()) - 1;
  for (const BlockRange range : directory.get_ranges()) {
    block_count_ += range.get_block_count();
    if (const auto undecided = decide_conjuncts(range, all_conjuncts & ~term_conjuncts_)) {
      candidates.ranges.push_back(range);
      candidates.undecided_conjuncts.push_back(*undecided);
    }
  }
  if (term_ != nullptr && !candidates.ranges.empty()) {
    directory.prefetch_index(candidates.ranges, term_->column, term_->hashes);
  }
}

void RangePruner::select_candidates(const BlockDirectory& directory, uint32_t directory_index,
                                    const CandidateList& candidates,
                                    std::vector<SelectedRange>& ranges,
                                    std::vector<IndexedRow>* rows) {
  set_directory(directory);
  for (size_t index = 0; index < candidates.ranges.size(); ++index) {
    BlockRange range = candidates.ranges[index];
    if (!index_filter_.is_empty() &&
        (index == 0 || candidates.ranges[index - 1].rowset_index != range.rowset_index)) {
      search_indexes(range.rowset_index, std::span(candidates.ranges).subspan(index));
      if (rows == nullptr || prefers_whole_blocks(plan_.source, matches_, range.end_block)) {
        matches_.assign_blocks(matches_.get_all_blocks());
      }
      normalize_rows();
    }
    uint32_t previous_block = range.end_block;
    for (const IndexedRow& position : matches_.rows) {
      const uint32_t block = position.block_index;
      if (block < range.first_block || block >= range.end_block) continue;
      rows->push_back(position);
      selected_block_count_ += std::exchange(previous_block, block) != block ? 1 : 0;
    }
    range = narrow_range(range);
    if (range.get_block_count() == 0) continue;
    std::optional<ConjunctSet> undecided = candidates.undecided_conjuncts[index];
    if (!index_filter_.is_empty())
      undecided = decide_conjuncts(range, *undecided | term_conjuncts_);
    if (!undecided) continue;
    const ConjunctSet undecidable = find_undecidable_conjuncts(range, *undecided);
    split_range({directory_index, range, undecidable}, *undecided & ~undecidable, ranges);
  }
}

void RangePruner::search_indexes(uint32_t rowset_index, std::span<const BlockRange> ranges) {
  matches_.assign_blocks(~BlockSet());
  const auto search_term = [&](IndexAccess access) {
    return directory_->search_index(rowset_index, term_->column, term_->hashes, access, matches_);
  };
  if (term_ != nullptr && !search_term(IndexAccess::kCachedOnly)) {
    const auto can_match = [&](BlockRange range) {
      return range.rowset_index == rowset_index && decide_conjuncts(range, term_conjuncts_);
    };
    if (std::ranges::any_of(ranges, can_match)) {
      search_term(IndexAccess::kMayBlock);
    } else {
      matches_.assign_blocks({});
    }
  }
  if (matches_.whole_blocks.none() && matches_.rows.empty()) return;
  const BlockSet blocks = index_filter_.find_blocks(*directory_, rowset_index, term_);
  matches_.whole_blocks &= blocks;
  std::erase_if(matches_.rows, [&](const IndexedRow& row) { return !blocks[row.block_index]; });
}

void RangePruner::normalize_rows() {
  std::vector<IndexedRow>& rows = matches_.rows;
  if (rows.empty()) return;
  if (!std::ranges::is_sorted(rows)) std::ranges::sort(rows);
  for (size_t index = kMaxRowsPerBlock; index < rows.size(); ++index) {
    const size_t block = rows[index].block_index;
    if (rows[index - kMaxRowsPerBlock].block_index == block) matches_.whole_blocks.set(block);
  }
  std::erase_if(rows,
                [&](const IndexedRow& row) { return matches_.whole_blocks[row.block_index]; });
}

BlockRange RangePruner::narrow_range(BlockRange range) const {
  if (index_filter_.is_empty()) return range;
  const BlockSet& blocks = matches_.whole_blocks;
  if (blocks.none()) range.end_block = range.first_block;
  while (range.get_block_count() != 0 && !blocks[range.first_block]) ++range.first_block;
  while (range.get_block_count() != 0 && !blocks[range.end_block - 1]) --range.end_block;
  return range;
}

std::optional<ConjunctSet> RangePruner::decide_conjuncts(BlockRange range, ConjunctSet conjuncts) {
  const auto read_statistics = [&](ColumnId column) {
    return directory_->get_statistics(range, column, string_bounds_.emplace_back());
  };
  ConjunctSet undecided = 0;
  while (conjuncts != 0) {
    const int index =
        std::countr_zero((conjuncts & pruning_conjunct_) != 0 ? pruning_conjunct_ : conjuncts);
    const ConjunctSet conjunct = ConjunctSet{1} << index;
    conjuncts &= ~conjunct;
    string_bounds_.clear();
    const Outcomes outcomes = derive_outcomes(plan_, plan_.conjuncts[index], read_statistics);
    if (!outcomes.can_be_true) {
      pruning_conjunct_ = conjunct;
      return std::nullopt;
    }
    if (outcomes.can_be_false || outcomes.can_be_null) undecided |= conjunct;
  }
  return undecided;
}

ConjunctSet RangePruner::find_undecidable_conjuncts(BlockRange range, ConjunctSet conjuncts) {
  if (range.get_block_count() == 1) return conjuncts;
  ConjunctSet undecidable = 0;
  for (; conjuncts != 0; conjuncts &= conjuncts - 1) {
    const ConjunctSet conjunct = ConjunctSet{1} << std::countr_zero(conjuncts);
    const auto is_undecided = [&](uint32_t block) {
      return decide_conjuncts({range.rowset_index, block, block + 1}, conjunct) == conjunct;
    };
    if (is_undecided(range.first_block) && is_undecided(range.end_block - 1)) {
      undecidable |= conjunct;
    }
  }
  return undecidable;
}

void RangePruner::split_range(SelectedRange range, ConjunctSet open_conjuncts,
                              std::vector<SelectedRange>& ranges) {
  const BlockRange blocks = range.blocks;
  if (open_conjuncts != 0 && blocks.get_block_count() > 1) {
    const uint32_t middle = blocks.first_block + blocks.get_block_count() / 2;
    for (BlockRange half : {BlockRange{blocks.rowset_index, blocks.first_block, middle},
                            BlockRange{blocks.rowset_index, middle, blocks.end_block}}) {
      half = narrow_range(half);
      if (half.get_block_count() == 0) continue;
      if (const std::optional<ConjunctSet> undecided = decide_conjuncts(half, open_conjuncts)) {
        split_range({range.directory_index, half, range.undecided_conjuncts}, *undecided, ranges);
      }
    }
    return;
  }
  range.undecided_conjuncts |= open_conjuncts;
  if (index_filter_.is_empty()) return append_range(range, ranges);
  for (uint32_t block = blocks.first_block; block < blocks.end_block; ++block) {
    range.blocks = {blocks.rowset_index, block, block + 1};
    if (matches_.whole_blocks[block]) append_range(range, ranges);
  }
}

void RangePruner::append_range(const SelectedRange& range, std::vector<SelectedRange>& ranges) {
  const BlockRange blocks = range.blocks;
  selected_block_count_ += blocks.get_block_count();
  if (!ranges.empty()) {
    SelectedRange& last = ranges.back();
    if (last.directory_index == range.directory_index &&
        last.blocks.rowset_index == blocks.rowset_index &&
        last.blocks.end_block == blocks.first_block &&
        last.undecided_conjuncts == range.undecided_conjuncts) {
      last.blocks.end_block = blocks.end_block;
      return;
    }
  }
  ranges.push_back(range);
}

}  // namespace nyala::exec
