#include "gateway/read/planner/aggregate_paths.h"

#include <algorithm>
#include <optional>

#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/regrouping.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/planner/table_conditions.h"

extern "C" {
#include <catalog/pg_constraint.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <utils/selfuncs.h>
}

namespace nyala {
namespace {

struct InputSearch {
  Grouping* grouping = nullptr;
  bool has_grouping_function = false;
};

/// Classifies the subexpressions of an output. Returns true for an unsupported node.
bool find_grouping_inputs(Node* node, InputSearch* search) {
  Grouping& grouping = *search->grouping;
  if (node == nullptr || list_member(grouping.keys, node)) return false;
  if (IsA(node, Aggref)) {
    grouping.aggregates = list_append_unique(grouping.aggregates, node);
    return false;
  }
  if (IsA(node, Var)) {
    grouping.other_columns = list_append_unique(grouping.other_columns, node);
    return false;
  }
  grouping.computed_outputs = lappend(grouping.computed_outputs, node);
  if (IsA(node, GroupingFunc)) search->has_grouping_function = true;
  return IsA(node, PlaceHolderVar) || expression_tree_walker(node, find_grouping_inputs, search);
}

/// Removes the marks by which the planner records that grouping sets make an expression nullable.
Node* remove_grouping_marks(PlannerInfo* root, void* expression) {
  auto* node = static_cast<Node*>(expression);
  if (root->parse->groupingSets == NIL || !root->parse->hasGroupRTE) return node;
  return remove_nulling_relids(node, bms_make_singleton(root->group_rtindex), nullptr);
}

/// True if the keys include the primary key of the column's table.
bool is_determined_by_keys(PlannerInfo* root, const Var* column, List* keys) {
  const RangeTblEntry* entry = planner_rt_fetch(column->varno, root);
  List* constraints = NIL;
  return entry->rtekind == RTE_RELATION &&
         check_functional_grouping(entry->relid, column->varno, 0, keys, &constraints);
}

/// Completes `scan` if the tablet servers can compute the final groups.
bool plan_final_groups(PlannerInfo* root, const Grouping& grouping, const PushdownScope& scope,
                       ScanPath& scan) {
  foreach_node(Var, column, grouping.other_columns) {
    if (!is_determined_by_keys(root, column, grouping.keys)) return false;
  }
  foreach_node(SortGroupClause, clause, grouping.clauses) {
    if (!has_native_equality(clause->eqop, InvalidOid)) return false;
  }
  List* keys = NIL;
  foreach_ptr(Node, key, list_concat_copy(grouping.keys, grouping.other_columns)) {
    if (is_runtime_value(key, scope.relations)) continue;
    if (!scope.can_push_group_key(key)) return false;
    keys = list_append_unique(keys, key);
  }
  foreach_node(Aggref, call, grouping.aggregates) {
    if (!scope.can_push_aggregate(call)) return false;
  }
  scan.description.group_keys = keys;
  scan.description.aggregates = grouping.aggregates;
  scan.description.is_grouped = grouping.clauses != NIL;
  scan.scan_expressions = list_concat_copy(keys, grouping.aggregates);
  List* conditions = scan.local_conditions = grouping.having_conditions;
  if (conditions != NIL && keys != NIL &&
      scope.can_push_group_filter(keys, grouping.aggregates, conditions)) {
    scan.description.group_filters = conditions;
  }
  return true;
}

List* get_clauses(List* conditions) {
  List* clauses = NIL;
  foreach_node(RestrictInfo, condition, conditions) clauses = lappend(clauses, condition->clause);
  return clauses;
}

/// Sets the filters and joins of `scan`, and returns the conditions that are not pushed. Returns
/// nothing if the servers would aggregate hidden rows, whose groups EXPLAIN ANALYZE would count.
std::optional<List*> describe_source(PlannerInfo* root, const ScanSource& source, ScanPath& scan) {
  const DividedConditions divided =
      divide_conditions(root, source.table, source.scope,
                        list_concat_copy(sort_conditions(root, source.table->baserestrictinfo),
                                         sort_conditions(root, source.conditions)));
  if (divided.has_local_security_condition) return std::nullopt;
  scan.description.relation_index = source.scope.relation_index;
  scan.description.security_filter_count = divided.pushed_security_count;
  scan.description.filters = get_clauses(divided.pushed);
  add_joined_inputs(source, scan);
  return get_clauses(divided.local);
}

/// A MinMaxAggPath is unsuitable: its plan makes the planner replace the Aggrefs of all plans.
Path* find_fallback(const RelOptInfo* output) {
  Path* cheapest = nullptr;
  foreach_ptr(Path, path, output->pathlist) {
    if (IsA(path, MinMaxAggPath)) continue;
    if (cheapest == nullptr || path->total_cost < cheapest->total_cost) cheapest = path;
  }
  return cheapest;
}

/// True for an expression of timestamp columns, such as date_trunc or a cast to date.
bool is_time_bucket(Node* key) {
  if (IsA(key, Var)) return false;
  List* columns = pull_var_clause(
      key, PVC_RECURSE_AGGREGATES | PVC_RECURSE_WINDOWFUNCS | PVC_RECURSE_PLACEHOLDERS);
  foreach_node(Var, column, columns) {
    const Oid type = getBaseType(column->vartype);
    if (type != TIMESTAMPOID && type != TIMESTAMPTZOID) return false;
  }
  return columns != NIL;
}

/// Returns 0 if none of `keys` is a time bucket.
int estimate_groups_per_time_bucket(PlannerInfo* root, List* keys, double row_count) {
  List* other_keys = NIL;
  foreach_ptr(Node, key, keys) {
    if (!is_time_bucket(key)) other_keys = lappend(other_keys, key);
  }
  if (list_length(other_keys) == list_length(keys)) return 0;
  return static_cast<int>(std::min<double>(
      estimate_num_groups(root, other_keys, row_count, nullptr, nullptr), INT_MAX));
}

void push_aggregation(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output, Grouping grouping) {
  const ScanSource* source = find_scan_source(root, input);
  grouping.fallback = source != nullptr ? find_fallback(output) : nullptr;
  if (grouping.fallback == nullptr) return;
  grouping.target = grouping.fallback->pathtarget;
  grouping.keys =
      castNode(List, remove_grouping_marks(
                         root, get_sortgrouplist_exprs(grouping.clauses, root->processed_tlist)));
  InputSearch search{.grouping = &grouping};
  List* outputs = list_concat_copy(grouping.target->exprs, grouping.having_conditions);
  if (find_grouping_inputs(remove_grouping_marks(root, outputs), &search)) return;

  // The plan's custom_relids come from the parent of the path, and `output` has none.
  auto* parent = &(*palloc_object(RelOptInfo) = *output);
  parent->relids = input->relids;
  parent->consider_parallel = false;
  ScanPath* scan = make_scan_path(kAggregatePathMethods, parent, grouping.target);
  scan->base.custom_paths = lappend(NIL, grouping.fallback);
  const std::optional<List*> unpushed_conditions = describe_source(root, *source, *scan);
  if (!unpushed_conditions) return;
  List* local_conditions = *unpushed_conditions;
  const bool needs_regrouping =
      local_conditions != NIL || root->parse->groupingSets != NIL || search.has_grouping_function;
  if ((needs_regrouping || !plan_final_groups(root, grouping, source->scope, *scan)) &&
      !plan_regrouping(root, grouping, source->scope, local_conditions, *scan)) {
    return;
  }
  scan->description.groups_per_time_bucket =
      estimate_groups_per_time_bucket(root, grouping.keys, input->rows);
  Path& path = scan->base.path;
  path.rows = grouping.fallback->rows;
  path.startup_cost += kRoundTripCost + source->table->rows * kRemoteRowCost;
  path.total_cost = path.startup_cost + path.rows * cpu_tuple_cost;
  output->pathlist = lappend(NIL, &path);
  output->partial_pathlist = NIL;
  output->consider_parallel = false;
}

Plan* create_aggregate_plan(PlannerInfo* /*root*/, RelOptInfo* /*parent*/, CustomPath* path,
                            List* target_list, List* /*conditions*/, List* children) {
  const ScanPath& scan = *reinterpret_cast<ScanPath*>(path);
  CustomScan* plan = create_expression_scan(scan, target_list, kAggregateScanMethods);
  plan->custom_plans = children;
  plan->custom_private =
      pack_description(scan.description, scan.scanned_relations, &plan->custom_exprs);
  return &plan->scan.plan;
}

}  // namespace

const CustomPathMethods kAggregatePathMethods = {.CustomName = "NyalaAggregate",
                                                 .PlanCustomPath = create_aggregate_plan};

void push_grouping(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output) {
  push_aggregation(root, input, output,
                   {.having_conditions = castNode(List, root->parse->havingQual),
                    .clauses = root->parse->groupClause,
                    .processed_clauses = root->processed_groupClause,
                    .pathkeys = root->group_pathkeys});
}

void push_distinct(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output) {
  if (root->parse->hasDistinctOn || root->parse->hasTargetSRFs) return;
  push_aggregation(root, input, output,
                   {.clauses = root->parse->distinctClause,
                    .processed_clauses = root->processed_distinctClause,
                    .pathkeys = root->distinct_pathkeys});
}

}  // namespace nyala
