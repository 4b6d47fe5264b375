// Lets scans share cache entries although a bound of their filter moves, as that of a time window.
#pragma once

#include <span>
#include <vector>

#include "exec/cache/cache_matching.h"
#include "exec/expression/operand.h"

namespace nyala::exec {

/// The values around the constant of a conjunct such as `created_at >= $1`. An entry has separate
/// groups for each of them, so it serves every constant among them.
struct BoundMargin {
  size_t conjunct_index = 0;
  bool is_lower_bound = false;
  /// Its size is a power of two, and it starts at a multiple of that.
  Bounds values;
  /// All values that the conjunct accepts.
  Bounds accepted_values;
};

/// Returns those of `conjuncts` that compare an integer or time column with a constant by order.
ConjunctSet find_bound_conjuncts(const CompiledPlan& plan, ConjunctSet conjuncts,
                                 bool requires_timestamp);

/// Returns a margin with at most about max_row_count rows of `ranges` for each of bound_conjuncts,
/// in their order. It omits those that would have one value.
std::vector<BoundMargin> choose_margins(const CompiledPlan& plan, ConjunctSet bound_conjuncts,
                                        const DirectoryList& directories,
                                        std::span<const SelectedRange> ranges,
                                        uint64_t max_row_count);

}  // namespace nyala::exec
