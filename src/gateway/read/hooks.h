// The entry point of the read path. docs/reference/sql-queries.md describes its behavior.
//
// Planning replaces every scan of a Nyala relation with a NyalaScan (table_paths.h), and an
// aggregation over one with a NyalaAggregate (aggregate_paths.h). A plan holds PostgreSQL
// expressions (scan_description.h). Each execution translates them into a ScanPlan with the current
// parameters and time zone (expression_translator.h). If that is impossible for those values, or a
// speculative expression fails on the servers, the node evaluates in PostgreSQL instead.
#pragma once

namespace nyala {

/// Defines the settings and installs the planner and executor hooks. Call it once, from _PG_init.
void install_read_hooks();

}  // namespace nyala
