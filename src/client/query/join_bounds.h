// The bounds that the inequalities of a join put on one input, once the other has been computed.
#pragma once

#include <vector>

#include "client/query/plan_tree.h"

namespace nyala::client_internal {

/// The client computes bounds only from an input with at most this many rows.
inline constexpr uint64_t kMaxBoundSourceRowCount = 8192;

/// A row has no match unless its column compares with `constant` as `kind` says.
struct ColumnBound {
  uint32_t column_index = 0;
  Type type;
  ExpressionKind kind = ExpressionKind::kLess;
  Expression constant;
};

/// True if a conjunct of the JoinNode's condition is an inequality between an expression of its
/// input `source_side` and a column of the other, and that input is expected to be small.
bool can_bound_other_side(const PlanNode& node, size_t source_side);

/// Requires that input `source_side` is a finished stage. Omits a bound that it cannot evaluate.
std::vector<ColumnBound> compute_join_bounds(const PlanNode& node, size_t source_side);

}  // namespace nyala::client_internal
