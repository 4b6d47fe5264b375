// Tells a scan below ORDER BY and LIMIT that only its first rows are needed.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Changes the scans within the paths of the query's final relation. Requires PostgreSQL mode.
void push_limit(PlannerInfo* root, RelOptInfo* final_relation);

}  // namespace nyala
