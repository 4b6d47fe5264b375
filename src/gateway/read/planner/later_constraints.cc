#include "gateway/read/planner/later_constraints.h"

#include <utility>

extern "C" {
#include <optimizer/cost.h>
}

namespace nyala {

PlannedStmt* plan_without_constraint_exclusion(const PlannerCall& call, NextPlanner plan_next) {
  const int setting = std::exchange(constraint_exclusion, CONSTRAINT_EXCLUSION_OFF);
  PlannedStmt* volatile planned = nullptr;
  PG_TRY();
  {
    planned = plan_next(call);
  }
  PG_FINALLY();
  {
    constraint_exclusion = setting;
  }
  PG_END_TRY();
  return planned;
}

void hide_unique_indexes(Oid relation_id, RelOptInfo* table) {
  if (get_rel_relkind(relation_id) != RELKIND_MATVIEW) return;
  foreach_node(IndexOptInfo, index, table->indexlist) index->unique = false;
}

}  // namespace nyala
