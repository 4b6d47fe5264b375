#include "gateway/write/planner/with_clause.h"

#include <algorithm>

#include "gateway/read/planner/plan_tree.h"

extern "C" {
#include <optimizer/pathnode.h>
}

namespace nyala {
namespace {

struct InputSearch {
  const List* definitions = NIL;
  /// Of the current query below the statement.
  int query_depth = 0;
  List* inputs = NIL;
};

bool collect_inputs(Node* node, InputSearch* search) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    ++search->query_depth;
    query_tree_walker(
        castNode(Query, node), collect_inputs, search,
        QTW_EXAMINE_RTES_BEFORE | (search->query_depth == 0 ? QTW_IGNORE_CTE_SUBQUERIES : 0));
    --search->query_depth;
    return false;
  }
  if (!IsA(node, RangeTblEntry)) return expression_tree_walker(node, collect_inputs, search);
  const RangeTblEntry* entry = castNode(RangeTblEntry, node);
  if (entry->rtekind != RTE_CTE || static_cast<int>(entry->ctelevelsup) != search->query_depth)
    return false;
  foreach_node(CommonTableExpr, definition, search->definitions) {
    if (strcmp(definition->ctename, entry->ctename) != 0 ||
        list_member_ptr(search->inputs, definition)) {
      continue;
    }
    InputSearch nested{search->definitions, 0, lappend(search->inputs, definition)};
    collect_inputs(definition->ctequery, &nested);
    search->inputs = nested.inputs;
  }
  return false;
}

}  // namespace

List* list_with_inputs(const Query* statement, Query* part) {
  InputSearch search{statement->cteList, part == statement ? -1 : 0};
  collect_inputs(reinterpret_cast<Node*>(part), &search);
  return search.inputs;
}

void materialize_write_source(CommonTableExpr* definition, const WritePlan& plan) {
  definition->ctematerialized = CTEMaterializeAlways;
  definition->cterefcount = std::max(definition->cterefcount, 1);
  // The planner takes the statistics of the result columns from this list, if there is one.
  castNode(Query, definition->ctequery)->returningList = describe_result_columns(plan);
}

void hide_write_source_order(PlannerInfo* root, RelOptInfo* output) {
  if (root->parse->commandType != CMD_SELECT || root->parse->returningList == NIL) return;
  foreach_ptr(Path, path, output->pathlist) {
    if (path->pathkeys == NIL) continue;
    ProjectionPath* unordered = create_projection_path(root, output, path, path->pathtarget);
    unordered->path.pathkeys = NIL;
    lfirst(list_nth_cell(output->pathlist, foreach_current_index(path))) = unordered;
  }
}

int find_with_subplan(const PlannedStmt* planned, const char* name) {
  const char* plan_name = psprintf("CTE %s", name);
  // A subquery can use the name too, but it is planned later.
  int plan_id = INT_MAX;
  visit_nodes(planned->planTree, [&](Plan* node) {
    foreach_node(SubPlan, subplan, node->initPlan) {
      if (strcmp(subplan->plan_name, plan_name) == 0) plan_id = std::min(plan_id, subplan->plan_id);
    }
  });
  if (plan_id == INT_MAX) elog(ERROR, "could not find the plan of WITH query \"%s\"", name);
  return plan_id - 1;
}

}  // namespace nyala
