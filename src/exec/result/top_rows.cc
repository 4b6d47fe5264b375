#include "exec/result/top_rows.h"

#include <numeric>

#include "exec/expression/operand_operations.h"
#include "exec/expression/vector_comparison.h"
#include "exec/plan/block_pruning.h"

namespace nyala::exec {
namespace {

/// A tie with the threshold matters only if a later sort key can break it.
Comparison get_candidate_comparison(const ScanPlan& plan) {
  const bool is_descending = plan.sort_keys[0].is_descending;
  return {!is_descending, plan.sort_keys.size() > 1, is_descending};
}

bool are_nulls_candidates(const ScanPlan& plan, const Value& threshold) {
  return is_null(threshold) ? plan.sort_keys.size() > 1 : plan.sort_keys[0].has_nulls_first;
}

/// Bisects the range of the keys until at most twice `limit` rows are left, or only ties. Each step
/// is one SIMD comparison, which is far cheaper than selecting among the rows one by one.
void keep_best_rows(const Operand& keys, bool is_descending, uint64_t limit, RowSet& rows) {
  size_t row_count = rows.count_rows();
  Bounds cutoffs = find_bounds(keys, rows);
  while (row_count / 2 > limit && cutoffs.min < cutoffs.max) {
    // The midpoint rounds toward the best key, so that the range always shrinks.
    const int64_t cutoff = is_descending ? std::midpoint(cutoffs.max, cutoffs.min)
                                         : std::midpoint(cutoffs.min, cutoffs.max);
    RowSet better_rows = rows;
    keep_within_bounds(keys, is_descending ? Bounds{cutoff, kMaxInt64} : Bounds{kMinInt64, cutoff},
                       better_rows);
    if (const size_t better_count = better_rows.count_rows(); better_count >= limit) {
      rows = better_rows;
      row_count = better_count;
      (is_descending ? cutoffs.min : cutoffs.max) = cutoff;
    } else if (is_descending) {
      cutoffs.max = cutoff - 1;
    } else {
      cutoffs.min = cutoff + 1;
    }
  }
}

}  // namespace

bool can_precede_threshold(const ScanPlan& plan, const Value& threshold,
                           const BlockStatistics& statistics) {
  if (statistics.may_have_nulls && are_nulls_candidates(plan, threshold)) return true;
  if (is_null(threshold)) return statistics.may_have_values && !plan.sort_keys[0].has_nulls_first;
  return compare_statistics(get_candidate_comparison(plan), statistics,
                            get_constant_statistics(view_value(threshold)))
      .can_be_true;
}

void keep_top_candidates(const ScanPlan& plan, const std::optional<Value>& threshold,
                         const Operand& keys, RowSet& rows, ScratchArena& arena) {
  const SortKey& sort_key = plan.sort_keys[0];
  RowSet valid_rows = find_valid_rows(keys, rows);
  rows.remove_rows(valid_rows);
  if (threshold && !are_nulls_candidates(plan, *threshold)) rows.clear_rows();
  if (threshold && is_null(*threshold)) {
    if (sort_key.has_nulls_first) return;
  } else if (threshold) {
    const Type type = plan.projections[sort_key.output_index].type;
    keep_satisfying_rows(get_candidate_comparison(plan), keys,
                         make_constant_operand(type, view_value(*threshold), arena), valid_rows,
                         arena);
  }
  if (keys.is_packed() && !keys.has_strings() && valid_rows.count_rows() / 2 > *plan.limit) {
    keep_best_rows(make_comparable(keys, true, rows.get_batch_size(), arena),
                   sort_key.is_descending, *plan.limit, valid_rows);
  }
  rows.add_rows(valid_rows);
}

}  // namespace nyala::exec
