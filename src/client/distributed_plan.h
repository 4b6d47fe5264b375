// A query over several tables, or over the groups of another query, that the tablet servers run by
// exchanging rows among themselves.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/table.h"
#include "exec/exchange/stage_plan.h"

namespace nyala {

/// The outputs of inputs have IDs from this one up to kEndDerivedColumn, which no table uses.
inline constexpr ColumnId kFirstDerivedColumn{0x8000'0000};
inline constexpr ColumnId kEndDerivedColumn{0xf000'0000};

struct DistributedPlan;

/// The right side of a join. Its rows are put into hash tables, so it should be the smaller side of
/// an inner join.
struct JoinedPlan {
  JoinKind kind = JoinKind::kInner;
  /// Without aggregation, first_rows or limit.
  std::shared_ptr<const DistributedPlan> input;
  /// The outputs of `input` have consecutive IDs from this one.
  ColumnId first_column;
  /// At least one, over the columns of the left side. Key N must equal output N of `input`.
  std::vector<Expression> keys;
  /// Must also be true for a pair of rows to match.
  std::optional<Expression> condition;
};

/// Evaluation order: source, joins, plan, first_rows. A conjunct of the plan's filter is evaluated
/// before the joins that it does not depend on.
struct DistributedPlan {
  /// The source is exactly one of these two. `input` has an aggregation or first_rows, and no
  /// limit. Its outputs have consecutive IDs from kFirstDerivedColumn.
  TableHandle table;
  std::shared_ptr<const DistributedPlan> input;
  /// The rows of the source that pass the filter. It only affects how joins move their rows.
  double estimated_row_count = 0;
  std::vector<JoinedPlan> joins;
  ScanPlan plan;
  /// Applies to the outputs of `plan`, which then has no aggregation. Only for an `input`.
  std::optional<FirstRowSelection> first_rows;
};

/// Returns the JoinedPlan::first_column for a further join, if the earlier ones have used this too.
inline ColumnId get_next_derived_column(const DistributedPlan& plan) {
  const bool has_joins = !plan.joins.empty();
  const DistributedPlan* last_input = (has_joins ? plan.joins.back().input : plan.input).get();
  ColumnId id = has_joins ? plan.joins.back().first_column : kFirstDerivedColumn;
  if (last_input == nullptr) return id;
  id.value += last_input->plan.projections.size() + last_input->plan.aggregates.size();
  return id;
}

}  // namespace nyala
