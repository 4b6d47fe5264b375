// A row-at-a-time implementation of scan_plan.h that shares no logic with the executor.
#pragma once

#include <optional>

#include "exec/scan_plan.h"
#include "exec/testing/random_table.h"

namespace nyala::testing {

/// Returns -1, 0 or 1. NULL is greatest.
int compare_reference(const Value& left, const Value& right);

/// Returns nothing for an error.
std::optional<Value> evaluate_reference(const Expression& expression, const Row& row);

struct ReferenceResult {
  /// Sorted, but not limited. A floating point sum is followed, after all outputs, by its
  /// tolerance.
  std::vector<Row> rows;
  bool has_filter_error = false;
  bool has_output_error = false;
  /// True if the order of the rows decides whether a floating point sum overflows.
  bool is_order_dependent = false;
};

ReferenceResult execute_reference(const ScanPlan& plan, const std::vector<Row>& rows);

}  // namespace nyala::testing
