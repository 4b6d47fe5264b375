// Chooses how a JoinNode runs.
#pragma once

#include <array>
#include <functional>

#include "exec/join/key_filter.h"
#include "exec/query/query_plan.h"

namespace nyala::exec {

struct JoinInput {
  std::vector<Type> types;
  double estimated_row_count = 0;
  /// Stores the input's rows in the stream. It is called at most once.
  std::function<Phases(ColumnFilters, Stream&)> evaluate_input;
};

/// Stores the join's rows in `result`. `filters` concern its outputs.
///
/// The input with the lower estimate is evaluated first, and becomes the build side. If it turns
/// out to be much larger than the estimate of the other, that is stored too, and the smaller one
/// is.
Phases join_streams(const JoinNode& join, std::array<JoinInput, 2> inputs, ColumnFilters filters,
                    TaskContext& context, Stream& result);

}  // namespace nyala::exec
