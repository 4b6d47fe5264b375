// The constraints that a filter places on each primary key column.
#pragma once

#include <vector>

#include "common/data/key_encoding.h"
#include "common/data/schema.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// A non-empty range of the key encoding of one column.
struct ColumnInterval {
  KeyRange range;
  /// If true, range.lower encodes the only value in the range.
  bool is_point = false;
};

/// Sorted, disjoint and never empty. An unconstrained column is one default interval.
using IntervalList = std::vector<ColumnInterval>;
/// The keys whose every column is in its list. Indexed by position in the primary key.
using KeyConjunction = std::vector<IntervalList>;

/// Returns conjunctions whose union includes every key for which `filter` can be true.
std::vector<KeyConjunction> derive_key_conjunctions(const std::optional<Expression>& filter,
                                                    const Schema& schema);

/// Returns the common part, or nothing if the ranges are disjoint.
std::optional<KeyRange> intersect_ranges(const KeyRange& left, const KeyRange& right);

}  // namespace nyala::exec
