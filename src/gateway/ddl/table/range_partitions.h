// Range partitions as the table options range_column and ranges, the form in which pg_dump keeps
// them. `ranges` is a two-dimensional text array: '{{lower,upper},...}', with NULL for no bound.
#pragma once

#include <span>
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

/// The inverse of parse_ranges. The result means the same in every session. Requires C++ mode.
const char* format_ranges(std::span<const KeyRange> ranges, Type type);
/// Returns the WHERE clause for the rows in `range`, or "" if it has no bounds. Requires C++ mode.
std::string make_range_filter(const KeyRange& range, const ColumnSchema& column);

/// Returns the column of PARTITION BY RANGE, or throws SQLSTATE 42P17. Requires C++ mode.
ColumnSchema get_partition_column(Relation relation);

// These require C++ mode and the DDL lock, and check no privilege.
bool overlaps_existing_range(Relation relation, const KeyRange& range);
void record_added_range(Oid relation_id, const KeyRange& range);
void record_dropped_range(Oid relation_id, const KeyRange& range);

/// The planner step that adds the two options to pg_class.reloptions in a query's outputs. They
/// are not stored there, because only the masters know a table's ranges. Requires PostgreSQL mode.
PlannedStmt* plan_range_options(const PlannerCall& call, NextPlanner plan_next);

}  // namespace nyala
