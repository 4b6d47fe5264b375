#include "exec/plan/sort_key_range.h"

#include <cmath>
#include <forward_list>
#include <limits>

#include "exec/expression/scalar_operations.h"
#include "exec/plan/block_pruning.h"

namespace nyala::exec {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// Requires a number. NaN is the greatest.
double convert_to_double(const ValueView& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return static_cast<double>(*integer);
  if (const auto* integer = std::get_if<Int128>(&value)) return static_cast<double>(*integer);
  return std::isnan(std::get<double>(value)) ? kInfinity : std::get<double>(value);
}

double compute_rank(const SortKey& key, const BlockStatistics& statistics) {
  if (statistics.may_have_nulls && key.has_nulls_first) return -kInfinity;
  if (!statistics.may_have_values) return kInfinity;
  const ValueView& first_value = key.is_descending ? statistics.max : statistics.min;
  if (is_null(first_value)) return -kInfinity;
  return convert_to_double(first_value) * (key.is_descending ? -1 : 1);
}

}  // namespace

bool SortKeyRange::is_supported_plan(const ScanPlan& plan) {
  return !plan.is_aggregation && !plan.sort_keys.empty() &&
         get_physical_type(plan.projections[plan.sort_keys[0].output_index].type) !=
             PhysicalType::kBytes;
}

SortKeyRange::SortKeyRange(const CompiledPlan& plan, const BlockDirectory& directory,
                           BlockRange blocks) {
  const SortKey& key = plan.source.sort_keys[0];
  std::forward_list<BlockDirectory::StringScratch> string_bounds;
  BlockDirectory::StringScratch first_string_bounds;
  size_t read_count = 0;
  statistics_ = derive_statistics(plan, plan.projections[key.output_index], [&](ColumnId column) {
    return directory.get_statistics(
        blocks, column, read_count++ == 0 ? first_string_bounds : string_bounds.emplace_front());
  });
  rank_ = compute_rank(key, statistics_);
}

void SortKeyRange::include_range(const SortKeyRange& other) {
  const BlockStatistics& added = other.statistics_;
  rank_ = std::min(rank_, other.rank_);
  statistics_.may_have_nulls |= added.may_have_nulls;
  if (!added.may_have_values) return;
  const bool had_values = std::exchange(statistics_.may_have_values, true);
  // A NULL bound is unknown.
  const auto widen_bound = [&](ValueView& bound, const ValueView& value, bool is_lower) {
    if (!had_values || is_null(value) ||
        (!is_null(bound) && (compare_values(value, bound) < 0) == is_lower)) {
      bound = value;
    }
  };
  widen_bound(statistics_.min, added.min, /*is_lower=*/true);
  widen_bound(statistics_.max, added.max, /*is_lower=*/false);
}

}  // namespace nyala::exec
