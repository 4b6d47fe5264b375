// Expressions by which a second scan refers to the groups that a first one returned. Requires C++
// mode.
#pragma once

#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {

/// Returns the element of `results` at the index of `key` in `keys`, or NULL. Requires distinct
/// keys that are not NULL.
Expression make_lookup(Expression key, Type type, std::vector<Value> keys,
                       std::vector<Value> results);

struct GroupNumbering {
  /// The number of a scanned row's group, from 0 in the order of first appearance, or NULL.
  Expression number;
  /// The number of each row of the first scan.
  std::vector<int64_t> row_numbers;
  size_t group_count = 0;
};

/// The leading columns of `rows` are values of `keys`. NULL is a value like any other. Throws
/// UnsupportedExpression for a floating-point key.
GroupNumbering number_groups(std::span<const Expression> keys, const ColumnBatch& rows);

/// Returns values[number].
Expression make_group_value(const GroupNumbering& groups, Type type, std::vector<Value> values);

/// Appends `condition` to the filter of `plan`, to be evaluated after it.
void add_filter(ScanPlan& plan, Expression condition);

}  // namespace nyala
