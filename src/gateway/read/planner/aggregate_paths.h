// Plans aggregations that run on the tablet servers. Requires PostgreSQL mode.
//
// If the input of the stage is a ScanSource, these replace the paths of `output` by a
// NyalaAggregate. PostgreSQL's cheapest path becomes its fallback.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

void push_grouping(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output);
void push_distinct(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output);

}  // namespace nyala
