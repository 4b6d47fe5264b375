// Divides an aggregation into the rows that servers exchange, and the aggregation of those rows.
#pragma once

#include <optional>
#include <vector>

#include "exec/scan_plan.h"

namespace nyala::client_internal {

struct RowAggregation {
  /// Over the columns of the original plan.
  std::vector<Expression> columns;
  /// The indexes in `columns` of the group keys, and of the distinct argument if one was chosen.
  std::vector<uint32_t> key_indexes;
  /// Has the original outputs, group filter, order and limit. Its column N is columns[N - 1].
  ScanPlan aggregation;
};

/// Requires a valid aggregation, whose filter it leaves to the caller.
RowAggregation divide_aggregation(const ScanPlan& plan);

/// Returns the plan over the original columns whose partial results division.aggregation accepts.
ScanPlan make_partial_aggregation(const RowAggregation& division);

/// Returns one division per argument of the distinct counts of `plan`. Each aggregate has its
/// input in one of them, and none in the others.
std::vector<RowAggregation> divide_distinct_counts(const ScanPlan& plan);

}  // namespace nyala::client_internal
