// Range partitions as the table options range_column and ranges, the form in which pg_dump keeps
// them. `ranges` is a two-dimensional text array: '{{lower,upper},...}', with NULL for no bound.
#pragma once

#include <string>
#include <vector>

#include "common/data/key_encoding.h"
#include "common/data/schema.h"
#include "gateway/postgres.h"
#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Returns the ranges of a table with a range column in ascending order, with this transaction's
/// changes. Calls the masters. Requires C++ mode.
std::vector<KeyRange> fetch_ranges(Oid relation_id);

/// Parses the option `ranges` of a table with the range column `column`. Requires C++ mode.
std::vector<KeyRange> parse_ranges(const std::string& array_text, const ColumnSchema& column);

/// The planner step that adds the two options to pg_class.reloptions in a query's outputs. They
/// are not stored there, because only the masters know a table's ranges. Requires PostgreSQL mode.
PlannedStmt* plan_range_options(const PlannerCall& call, NextPlanner plan_next);

}  // namespace nyala
