#include "gateway/read/executor/regrouping.h"

#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/planner/aggregate_rewrite.h"
#include "gateway/read/translation/calendar_buckets.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/tlist.h>
#include <utils/fmgroids.h>
#include <utils/selfuncs.h>
}

namespace nyala {
namespace {

/// Each level of the search translates the subexpression below it.
constexpr int kMaxSearchDepth = 32;
/// Each key is compared with all earlier ones, here and in PostgreSQL's planner.
constexpr int kMaxKeyCount = MaxTupleAttributeNumber / 2;

struct KeySearch {
  PlannerInfo* root = nullptr;
  const PushdownScope* scope = nullptr;
  List* keys = NIL;
  /// Timestamp Vars whose least value in a group stands for all, as calendar_buckets.h explains.
  List* bucketed_columns = NIL;
  int depth = 0;
};

/// Whether an unknown function may be evaluated once per group of `node`. Equal floating-point
/// values can differ (0 and -0), and a timestamp column has too many values.
bool is_suitable_argument(const Node* node) {
  const Oid type = exprType(node);
  if (type == FLOAT4OID || type == FLOAT8OID) return false;
  return !IsA(node, Var) || (type != TIMESTAMPOID && type != TIMESTAMPTZOID);
}

/// Most array columns have too many values for a first level to reduce the rows.
bool is_diverse_array(Node* node, PlannerInfo* root) {
  constexpr double kMaxValueCount = 50'000;
  return IsA(node, Var) && type_is_array_domain(exprType(node)) &&
         estimate_num_groups(root, lappend(NIL, node), 2 * kMaxValueCount, nullptr, nullptr) >
             kMaxValueCount;
}

bool add_pushable_key(Node* node, KeySearch* search) {
  if (is_diverse_array(node, search->root)) return false;
  // A condition that only the second level evaluates may keep a subquery from running.
  if (contains_subquery_result(node, search->root) ||
      !search->scope->can_push_group_key(node, /*is_regrouped=*/true)) {
    return false;
  }
  search->keys = list_append_unique(search->keys, node);
  return true;
}

/// Adds the keys from which `node` can be computed. Returns true if there are none.
bool find_argument_keys(Node* node, KeySearch* search) {
  if (node == nullptr) return false;
  if (list_length(search->keys) > kMaxKeyCount) return true;
  if (!is_expression_fragment(node)) {
    if (is_runtime_value(node, search->scope->relations)) return false;
    if (is_suitable_argument(node) && add_pushable_key(node, search)) return false;
  }
  if (const CalendarBucket bucket = find_calendar_bucket(node);
      bucket.key != nullptr && add_pushable_key(bucket.key, search)) {
    search->bucketed_columns = list_append_unique(search->bucketed_columns, bucket.column);
    return false;
  }
  if (IsA(node, FuncExpr) && castNode(FuncExpr, node)->funcid == F_TO_TIMESTAMP_FLOAT8) {
    auto* seconds = static_cast<Node*>(linitial(castNode(FuncExpr, node)->args));
    if (!IsA(seconds, Var) && add_pushable_key(seconds, search)) return false;
  }
  if (IsA(node, Var) || IsA(node, PlaceHolderVar) || IsA(node, SubPlan) ||
      IsA(node, AlternativeSubPlan) || search->depth == kMaxSearchDepth) {
    return true;
  }
  ++search->depth;
  const bool has_failed = expression_tree_walker(node, find_argument_keys, search);
  --search->depth;
  return has_failed;
}

/// `compared` are expressions whose values are only compared, and `computed` are any others.
bool find_first_level_keys(List* compared, List* computed, KeySearch& search) {
  auto* all_expressions = reinterpret_cast<Node*>(list_concat_copy(compared, computed));
  if (contain_volatile_functions(all_expressions) || expression_returns_set(all_expressions)) {
    return false;
  }
  foreach_ptr(Node, key, compared) {
    if (is_runtime_value(key, search.scope->relations) || add_pushable_key(key, &search)) continue;
    if (find_argument_keys(key, &search)) return false;
  }
  return !find_argument_keys(reinterpret_cast<Node*>(computed), &search);
}

bool has_group_input(Node* expression) {
  return pull_var_clause(expression, PVC_INCLUDE_AGGREGATES | PVC_INCLUDE_PLACEHOLDERS) != NIL;
}

/// GROUPING() identifies a key by its position in the input of the Agg node, through a map that the
/// fallback, which is planned first, shares with the second level. Returns `target_list` with the
/// keys at the fallback's positions.
List* align_grouping_keys(const PlannerInfo* root, List* target_list) {
  if (root->grouping_map == nullptr) return target_list;
  List* aligned = NIL;
  foreach_node(SortGroupClause, clause, root->processed_groupClause) {
    const int index = root->grouping_map[clause->tleSortGroupRef] - 1;
    while (list_length(aligned) <= index) {
      auto* padding = reinterpret_cast<Expr*>(makeBoolConst(false, true));
      aligned = lappend(aligned, makeTargetEntry(padding, 0, nullptr, false));
    }
    lfirst(list_nth_cell(aligned, index)) = get_sortgroupclause_tle(clause, target_list);
  }
  aligned = list_concat_unique_ptr(aligned, target_list);
  foreach_node(TargetEntry, entry, aligned) {
    entry->resno = static_cast<AttrNumber>(foreach_current_index(entry) + 1);
  }
  return aligned;
}

Plan* create_group_plan(PlannerInfo* root, RelOptInfo* /*parent*/, CustomPath* path,
                        List* target_list, List* /*conditions*/, List* /*children*/) {
  const ScanPath& scan = *reinterpret_cast<ScanPath*>(path);
  return &create_expression_scan(scan, align_grouping_keys(root, target_list), kGroupScanMethods)
              ->scan.plan;
}

const CustomPathMethods kGroupPathMethods = {.CustomName = "NyalaGroups",
                                             .PlanCustomPath = create_group_plan};

/// Returns the path that reads the groups of the first level.
Path* make_group_path(const Grouping& grouping, const AggregateRewrite& rewrite,
                      List* local_conditions, List* scan_expressions, RelOptInfo* parent) {
  PathTarget* target = create_empty_pathtarget();
  foreach_node(SortGroupClause, clause, grouping.clauses) {
    add_column_to_pathtarget(
        target, static_cast<Expr*>(list_nth(grouping.keys, foreach_current_index(clause))),
        clause->tleSortGroupRef);
  }
  add_new_columns_to_pathtarget(target, grouping.other_columns);
  add_new_columns_to_pathtarget(target, rewrite.sorted_arguments);
  add_new_columns_to_pathtarget(target, scan_expressions);
  ScanPath* groups = make_scan_path(kGroupPathMethods, parent, target);
  groups->base.path.rows = grouping.fallback->rows;
  groups->scan_expressions = scan_expressions;
  groups->local_conditions = local_conditions;
  return &groups->base.path;
}

Path* make_second_level(PlannerInfo* root, const Grouping& grouping, Path* input,
                        PathTarget* target, List* having_conditions) {
  RelOptInfo* parent = input->parent;
  const auto sort_input = [&] {
    if (grouping.pathkeys == NIL) return input;
    return &create_sort_path(root, parent, input, grouping.pathkeys, -1)->path;
  };
  AggClauseCosts costs{};
  if (IsA(grouping.fallback, GroupingSetsPath)) {
    auto* sets =
        &(*palloc_object(GroupingSetsPath) = *castNode(GroupingSetsPath, grouping.fallback));
    sets->subpath = sets->aggstrategy == AGG_HASHED ? input : sort_input();
    sets->path.pathtarget = target;
    sets->path.startup_cost = sets->path.total_cost = sets->subpath->total_cost;
    sets->qual = having_conditions;
    return &sets->path;
  }
  const bool is_hashed = grouping.processed_clauses != NIL && root->numOrderedAggs == 0 &&
                         grouping_is_hashable(grouping.processed_clauses);
  const AggStrategy strategy =
      is_hashed ? AGG_HASHED : (grouping.clauses != NIL ? AGG_SORTED : AGG_PLAIN);
  return &create_agg_path(root, parent, is_hashed ? input : sort_input(), target, strategy,
                          AGGSPLIT_SIMPLE, grouping.processed_clauses, having_conditions, &costs,
                          grouping.fallback->rows)
              ->path;
}

}  // namespace

bool plan_regrouping(PlannerInfo* root, const Grouping& grouping, const PushdownScope& scope,
                     List* local_conditions, ScanPath& scan) {
  if (root->parse->groupingSets != NIL) {
    if (!IsA(grouping.fallback, GroupingSetsPath)) return false;
    // Equal keys would become one output, although different sets make them NULL.
    if (list_length(list_concat_unique(NIL, grouping.keys)) != list_length(grouping.keys)) {
      return false;
    }
    // An output without columns is computed above the second level, where no set makes it NULL.
    foreach_ptr(Node, key, grouping.keys) {
      if (!has_group_input(key)) return false;
    }
  }
  AggregateRewrite rewrite{.scope = &scope};
  PathTarget* target = create_empty_pathtarget();
  foreach_ptr(Node, output, grouping.target->exprs) {
    // The planner would take a runtime value that equals such an output from the scan tuple.
    if (!has_group_input(output)) continue;
    // Equal outputs become one column, but each must be evaluated.
    if (list_member(scan.scan_expressions, output) && contain_volatile_functions(output))
      return false;
    scan.scan_expressions = lappend(scan.scan_expressions, output);
    add_column_to_pathtarget(
        target, reinterpret_cast<Expr*>(rewrite_aggregates(output, &rewrite)),
        get_pathtarget_sortgroupref(grouping.target, foreach_current_index(output)));
  }
  List* having_conditions = castNode(
      List, rewrite_aggregates(reinterpret_cast<Node*>(grouping.having_conditions), &rewrite));
  KeySearch search{.root = root, .scope = &scope};
  if (rewrite.has_failed || contains_subquery_result(rewrite.pushed_calls, root) ||
      !find_first_level_keys(list_concat_copy(grouping.keys, rewrite.local_arguments),
                             list_concat_copy(grouping.other_columns, local_conditions), search)) {
    return false;
  }
  // The planner would take such an output from the input row, where no grouping set makes it NULL.
  if (root->parse->groupingSets != NIL &&
      list_intersection(grouping.computed_outputs,
                        list_concat_copy(search.keys, rewrite.sorted_arguments)) != NIL) {
    return false;
  }
  scan.description.group_keys = search.keys;
  scan.description.aggregates = list_copy(rewrite.pushed_calls);
  List* group_expressions = list_concat_copy(search.keys, rewrite.pushed_calls);
  foreach_ptr(Node, column, list_difference(search.bucketed_columns, search.keys)) {
    const Oid minimum = exprType(column) == TIMESTAMPOID ? F_MIN_TIMESTAMP : F_MIN_TIMESTAMPTZ;
    scan.description.aggregates =
        lappend(scan.description.aggregates, make_aggregate_call(minimum, column));
    group_expressions = lappend(group_expressions, column);
  }
  scan.description.is_grouped = scan.description.is_regrouped = true;
  Path* groups = make_group_path(grouping, rewrite, local_conditions, group_expressions,
                                 scan.base.path.parent);
  scan.base.custom_paths = lappend(
      scan.base.custom_paths, make_second_level(root, grouping, groups, target, having_conditions));
  return true;
}

CustomScan* create_expression_scan(const ScanPath& path, List* target_list,
                                   const CustomScanMethods& methods) {
  CustomScan* plan = makeNode(CustomScan);
  plan->scan.plan.targetlist = target_list;
  plan->scan.plan.qual = path.local_conditions;
  plan->methods = &methods;
  foreach_ptr(Expr, expression, path.scan_expressions) {
    const auto position = static_cast<AttrNumber>(foreach_current_index(expression) + 1);
    plan->custom_scan_tlist =
        lappend(plan->custom_scan_tlist, makeTargetEntry(expression, position, nullptr, false));
  }
  return plan;
}

}  // namespace nyala
