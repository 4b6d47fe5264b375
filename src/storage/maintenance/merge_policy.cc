#include "storage/maintenance/merge_policy.h"

#include <algorithm>

namespace nyala::storage {
namespace {

/// Overlapping rowsets are merged when a key in their range is in this many of them on average.
constexpr double kMinOverlapDepth = 3;
constexpr double kMinDeletedShare = 0.25;
constexpr double kMaxSmallFullness = 0.25;
constexpr double kMinSmallRowsetCount = 4;
constexpr double kRewriteScore = 1.5;

double get_width(const RowsetSummary& rowset) {
  return static_cast<double>(rowset.max_rank - rowset.min_rank + 1);
}

/// Considers `anchor` with the overlapping rowsets that are not wider than it, widest first. Inputs
/// of similar width make the outputs several times narrower, which bounds how often a row moves.
MergeChoice choose_overlapping(std::span<const RowsetSummary> rowsets, size_t anchor) {
  const RowsetSummary& first = rowsets[anchor];
  std::vector<size_t> candidates;
  for (size_t index = 0; index < rowsets.size(); ++index) {
    const RowsetSummary& other = rowsets[index];
    if (index != anchor && !other.is_tail && get_width(other) <= get_width(first) &&
        other.min_rank <= first.max_rank && first.min_rank <= other.max_rank) {
      candidates.push_back(index);
    }
  }
  const auto get_overlap = [&](size_t index) {
    return std::min(first.max_rank, rowsets[index].max_rank) -
           std::max(first.min_rank, rowsets[index].min_rank);
  };
  std::ranges::stable_sort(candidates, std::greater(), get_overlap);

  MergeChoice best;
  std::vector<size_t> inputs = {anchor};
  RowsetSummary merged = first;
  double total_width = get_width(first);
  for (const size_t index : candidates) {
    if (inputs.size() == kMaxMergeInputCount) break;
    inputs.push_back(index);
    merged.min_rank = std::min(merged.min_rank, rowsets[index].min_rank);
    merged.max_rank = std::max(merged.max_rank, rowsets[index].max_rank);
    total_width += get_width(rowsets[index]);
    const double score = total_width / get_width(merged) / kMinOverlapDepth;
    if (score > best.score) best = {score, inputs};
    if (score >= 1) break;
  }
  return best;
}

MergeChoice choose_small(std::span<const RowsetSummary> rowsets) {
  std::vector<size_t> inputs;
  for (size_t index = 0; index < rowsets.size(); ++index) {
    if (!rowsets[index].is_tail && rowsets[index].fullness < kMaxSmallFullness) {
      inputs.push_back(index);
    }
  }
  const double score = static_cast<double>(inputs.size()) / kMinSmallRowsetCount;
  std::ranges::stable_sort(inputs, {}, [&](size_t index) { return rowsets[index].min_rank; });
  inputs.resize(std::min(inputs.size(), kMaxMergeInputCount));
  return {score, std::move(inputs)};
}

}  // namespace

MergeChoice choose_merge(std::span<const RowsetSummary> rowsets) {
  MergeChoice best = choose_small(rowsets);
  const auto consider_choice = [&](MergeChoice choice) {
    if (choice.score > best.score) best = std::move(choice);
  };
  for (size_t index = 0; index < rowsets.size(); ++index) {
    const RowsetSummary& rowset = rowsets[index];
    const double rewrite_score = rowset.needs_rewrite ? kRewriteScore : 0;
    consider_choice({std::max(rewrite_score, rowset.deleted_share / kMinDeletedShare), {index}});
    if (rowset.is_tail) continue;
    MergeChoice overlapping = choose_overlapping(rowsets, index);
    // It does the rewrite too.
    if (overlapping.score >= 1) overlapping.score += rewrite_score;
    consider_choice(std::move(overlapping));
  }
  std::ranges::sort(best.rowset_indexes);
  return best;
}

size_t count_merge_backlog(std::span<const RowsetSummary> rowsets) {
  size_t max_depth = 0;
  size_t deleted_count = 0;
  for (const RowsetSummary& rowset : rowsets) {
    const size_t depth = std::ranges::count_if(rowsets, [&](const RowsetSummary& other) {
      return other.min_rank <= rowset.min_rank && rowset.min_rank <= other.max_rank;
    });
    max_depth = std::max(max_depth, depth);
    if (rowset.deleted_share >= kMinDeletedShare) ++deleted_count;
  }
  return max_depth + deleted_count;
}

}  // namespace nyala::storage
