// The entry point of the read path. docs/reference/sql-queries.md describes its behavior.
//
// Planning replaces every scan of a Nyala relation with a NyalaScan (table_paths.h), and an
// aggregation over one with a NyalaAggregate (aggregate_paths.h). A plan holds PostgreSQL
// expressions (scan_description.h). Each execution translates them into a ScanPlan with the current
// parameters and time zone (expression_translator.h). If that is impossible for those values, or a
// speculative expression fails on the servers, the node evaluates in PostgreSQL instead.
// A statement that would still process many rows in the gateway is distributed (query_selection.h).
//
// All functions require PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Call it once, from _PG_init.
void register_read_nodes();

/// The hook steps. PostgreSQL's planner calls the others during the first.
PlannedStmt* plan_reads(const PlannerCall& call, NextPlanner plan_next);
void plan_table_scan(PlannerInfo* root, RelOptInfo* table);
void plan_join_pushdown(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                        JoinType type, JoinPathExtraData* details);
void plan_upper_pushdown(PlannerInfo* root, UpperRelationKind stage, RelOptInfo* input,
                         RelOptInfo* output);

}  // namespace nyala
