#include "gateway/read/limit_pushdown.h"

#include "gateway/read/aggregate_translation.h"
#include "gateway/read/join_analysis.h"
#include "gateway/read/scan_path.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

Path* skip_projections(Path* path) {
  while (IsA(path, ProjectionPath)) path = castNode(ProjectionPath, path)->subpath;
  return path;
}

/// Returns `path` if it is a scan that pushes every condition on its rows.
ScanPath* find_limitable_scan(Path* path) {
  if (path == nullptr || !IsA(path, CustomPath)) return nullptr;
  const CustomPathMethods* methods = castNode(CustomPath, path)->methods;
  if (methods != &kRowPathMethods && methods != &kAggregatePathMethods) return nullptr;
  auto* scan = reinterpret_cast<ScanPath*>(path);
  const bool has_pushed_conditions =
      scan->local_conditions == NIL || scan->description.group_filters != NIL;
  return has_pushed_conditions && !scan->description.is_regrouped ? scan : nullptr;
}

/// Returns -1 if the tablet servers do not compute `key` in a form that has its order.
int find_sortable_output(const ScanPath& scan, const Node* key) {
  foreach_ptr(Node, output, scan.scan_expressions) {
    if (!equal(output, key)) continue;
    const AggregateFunction function = IsA(key, Aggref)
                                           ? classify_aggregate(*castNode(Aggref, output))
                                           : AggregateFunction::kOther;
    const bool is_computed =
        function == AggregateFunction::kAverage || function == AggregateFunction::kVariance;
    return is_computed ? -1 : foreach_current_index(output);
  }
  return -1;
}

/// Returns the scan of `table` that a join reads without parameters, if there is one.
Path* find_joined_scan(Path* path, const RelOptInfo* table) {
  switch (nodeTag(path)) {
    case T_NestPath:
    case T_HashPath:
    case T_MergePath: {
      const auto* join = reinterpret_cast<JoinPath*>(path);
      const bool is_outer = bms_is_subset(table->relids, join->outerjoinpath->parent->relids);
      return find_joined_scan(is_outer ? join->outerjoinpath : join->innerjoinpath, table);
    }
    case T_MaterialPath:
      return find_joined_scan(castNode(MaterialPath, path)->subpath, table);
    default:
      return path->parent == table && path->param_info == nullptr ? path : nullptr;
  }
}

bool add_sort_keys(PlannerInfo* root, const PushdownScope& scope, ScanPath& scan) {
  ScanDescription& description = scan.description;
  foreach_node(SortGroupClause, clause, root->parse->sortClause) {
    Node* key = get_sortgroupclause_expr(clause, root->processed_tlist);
    if (is_runtime_value(key, scope.relations)) continue;
    bool is_descending = false;
    if (!has_native_order(*clause, key, is_descending)) return false;
    if (scan.base.methods == &kAggregatePathMethods) {
      const int output_index = find_sortable_output(scan, key);
      if (output_index < 0) return false;
      description.sort_outputs = lappend_int(description.sort_outputs, output_index);
    } else if (!scope.can_push_expression(key)) {
      return false;
    }
    description.sort_keys = lappend(description.sort_keys, key);
    description.sort_options =
        lappend_int(description.sort_options, (is_descending ? kSortDescending : 0) |
                                                  (clause->nulls_first ? kSortNullsFirst : 0));
  }
  return true;
}

/// Makes `scan` select the rows that the join above it would keep.
bool add_join(PlannerInfo* root, const ScanSource& source, ScanPath& scan) {
  // The inputs are read to their end. PostgreSQL computes only the rows of a WITH query that the
  // limit needs, and there may be no end.
  for (int index = -1; (index = bms_next_member(source.scope.relations, index)) >= 0;) {
    if (planner_rt_fetch(index, root)->rtekind == RTE_CTE) return false;
  }
  foreach_node(RestrictInfo, condition, source.conditions) {
    if (!source.scope.can_push_expression(condition->clause)) return false;
    scan.description.join_filters = lappend(scan.description.join_filters, condition->clause);
  }
  add_joined_inputs(source, scan);
  return true;
}

void limit_input(PlannerInfo* root, Path* input, List* limits) {
  const ScanSource* join =
      IS_JOIN_REL(input->parent) ? find_scan_source(root, input->parent) : nullptr;
  ScanPath* scan =
      find_limitable_scan(join != nullptr ? find_joined_scan(input, join->table) : input);
  if (scan == nullptr || scan->description.limits != NIL) return;
  const PushdownScope scope =
      join != nullptr ? join->scope
                      : PushdownScope{.relation_index = scan->description.relation_index,
                                      .relations = scan->scanned_relations};
  ScanPath limited_scan = *scan;
  limited_scan.description.limits = limits;
  // Without pathkeys, the planner has proved that any ORDER BY keys are constant.
  if (root->sort_pathkeys != NIL && !add_sort_keys(root, scope, limited_scan)) return;
  if (join == nullptr || add_join(root, *join, limited_scan)) *scan = limited_scan;
}

}  // namespace

void push_limit(PlannerInfo* root, RelOptInfo* final_relation) {
  const Query* query = root->parse;
  if (query->limitCount == nullptr || query->limitOption != LIMIT_OPTION_COUNT) return;
  List* limits = lappend(NIL, query->limitCount);
  if (query->limitOffset != nullptr) limits = lappend(limits, query->limitOffset);
  if (!is_runtime_value(reinterpret_cast<Node*>(limits), nullptr)) return;

  foreach_ptr(Path, path, final_relation->pathlist) {
    if (!IsA(path, LimitPath)) continue;
    Path* input = skip_projections(castNode(LimitPath, path)->subpath);
    if (IsA(input, SortPath)) input = skip_projections(castNode(SortPath, input)->subpath);
    limit_input(root, input, limits);
  }
}

}  // namespace nyala
