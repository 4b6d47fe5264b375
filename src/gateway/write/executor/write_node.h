// The plan node NyalaWrite, which takes the place of ModifyTable.
#pragma once

#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Returns a finished node above the finished plan of the source query. Requires PostgreSQL mode.
Plan* make_write_node(const WritePlan& plan, Plan* source);
bool is_write_node(const Plan* plan);

}  // namespace nyala
