#include "exec/plan/range_pruning.h"

#include <bit>
#include <utility>

#include "exec/plan/block_pruning.h"

namespace nyala::exec {

void RangePruner::set_directory(const BlockDirectory& directory) {
  if (directory_ == nullptr) {
    index_filter_ = IndexFilter(plan_.source.filter,
                                [&](ColumnId column) { return directory.is_indexed(column); });
  }
  directory_ = &directory;
}

void RangePruner::prefetch_index(const BlockDirectory& directory) {
  set_directory(directory);
  const IndexFilter::Term* term = index_filter_.find_narrowest_term();
  if (term != nullptr && term->hashes.size() == 1) {
    directory.prefetch_index(term->column, term->hashes.front());
  }
}

void RangePruner::select_ranges(const BlockDirectory& directory, uint32_t directory_index,
                                std::vector<SelectedRange>& ranges) {
  set_directory(directory);
  candidate_rowset_index_.reset();
  const ConjunctSet all_conjuncts = plan_.conjuncts.size() >= kMaxConjunctCount
                                        ? ~ConjunctSet{0}
                                        : (ConjunctSet{1} << plan_.conjuncts.size()) - 1;
  for (BlockRange range : directory.get_ranges()) {
    const std::optional<ConjunctSet> undecided = decide_conjuncts(range, all_conjuncts);
    if (!undecided) {
      pruned_block_count_ += range.get_block_count();
      continue;
    }
    if (!index_filter_.is_empty()) range = narrow_range(range);
    if (range.get_block_count() == 0) continue;
    const ConjunctSet undecidable = find_undecidable_conjuncts(range, *undecided);
    split_range({directory_index, range, undecidable}, *undecided & ~undecidable, ranges);
  }
}

BlockRange RangePruner::narrow_range(BlockRange range) {
  if (std::exchange(candidate_rowset_index_, range.rowset_index) != range.rowset_index) {
    candidate_blocks_ = index_filter_.find_blocks(*directory_, range.rowset_index);
  }
  const uint32_t block_count = range.get_block_count();
  if (candidate_blocks_.none()) range.end_block = range.first_block;
  while (range.get_block_count() != 0 && !candidate_blocks_[range.first_block]) ++range.first_block;
  while (range.get_block_count() != 0 && !candidate_blocks_[range.end_block - 1]) --range.end_block;
  pruned_block_count_ += block_count - range.get_block_count();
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
    for (const BlockRange half : {BlockRange{blocks.rowset_index, blocks.first_block, middle},
                                  BlockRange{blocks.rowset_index, middle, blocks.end_block}}) {
      if (const std::optional<ConjunctSet> undecided = decide_conjuncts(half, open_conjuncts)) {
        split_range({range.directory_index, half, range.undecided_conjuncts}, *undecided, ranges);
      } else {
        pruned_block_count_ += half.get_block_count();
      }
    }
    return;
  }
  range.undecided_conjuncts |= open_conjuncts;
  if (index_filter_.is_empty()) return append_range(range, ranges);
  for (uint32_t block = blocks.first_block; block < blocks.end_block; ++block) {
    range.blocks = {blocks.rowset_index, block, block + 1};
    if (candidate_blocks_[block]) {
      append_range(range, ranges);
    } else {
      ++pruned_block_count_;
    }
  }
}

void RangePruner::append_range(const SelectedRange& range, std::vector<SelectedRange>& ranges) {
  const BlockRange blocks = range.blocks;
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
