// The type rules of scan plans, and facts derived from a plan.
// common/data/expression_validation.h has the rules of expressions. Those of aggregates are:
//
//   kSum               an exact or floating point argument
//   kNumericSum        a text argument, as for kIntervalSum
//   kSquaredDeviation  a floating point argument; the other aggregates take any type
#pragma once

#include <vector>

#include "common/data/expression_validation.h"
#include "common/data/schema.h"
#include "common/result.h"
#include "exec/scan_plan.h"

namespace nyala {

/// Checks an untrusted plan's structure and types, without its column references.
Result<void> validate_scan_plan(const ScanPlan& plan);

/// Also checks that the keys are well formed, and returns kSchemaMismatch if a column is absent
/// from `schema` or has values that the type of its reference lacks.
Result<void> validate_scan_plan(const ScanPlan& plan, const Schema& schema);

/// The functions below require a valid plan.
Type get_aggregate_type(const Aggregate& aggregate);
/// The projections' types, then the aggregates'.
std::vector<Type> get_output_types(const ScanPlan& plan);
/// Sorted and distinct.
std::vector<ColumnId> get_referenced_columns(const ScanPlan& plan);

/// True without aggregation and sort keys: each partial result then holds final rows.
inline bool is_streaming_plan(const ScanPlan& plan) {
  return !plan.is_aggregation && plan.sort_keys.empty();
}

}  // namespace nyala
