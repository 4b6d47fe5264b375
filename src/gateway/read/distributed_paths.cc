#include "gateway/read/distributed_paths.h"

#include "gateway/read/expression_translator.h"
#include "gateway/read/group_limit.h"
#include "gateway/read/pushdown_scope.h"
#include "gateway/read/table_paths.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
#include <utils/fmgroids.h>
#include <utils/lsyscache.h>
}

namespace nyala {
namespace {

constexpr double kMinRowsPerLimitedGroup = 256;

const ScanPath* find_scan_path(Path* path, const CustomPathMethods& methods) {
  path = skip_projections(path);
  const bool is_match = IsA(path, CustomPath) && castNode(CustomPath, path)->methods == &methods;
  return is_match ? reinterpret_cast<const ScanPath*>(path) : nullptr;
}

/// Returns the cost of a table scan whose conditions are all pushed.
std::optional<Cost> find_table_cost(Path* path) {
  const ScanPath* scan = find_scan_path(path, kRowPathMethods);
  if (scan == nullptr || scan->local_conditions != NIL) return std::nullopt;
  const RelOptInfo* table = scan->base.path.parent;
  foreach_node(RestrictInfo, condition, table->baserestrictinfo) {
    if (condition->pseudoconstant) return std::nullopt;
  }
  return kRoundTripCost + table->tuples * kRemoteRowCost + table->rows * kExchangedRowCost;
}

/// The rows of a subquery, as the groups of `aggregation` or as first rows of the table of `scope`.
struct SubqueryRows {
  PushdownScope scope;
  const ScanPath* aggregation = nullptr;
  Cost cost = 0;
  /// The rows of the table, if its scan has a group limit.
  double limited_row_count = 0;

  bool can_push_output(Expr* output) const {
    if (aggregation == nullptr) return scope.can_push_group_key(output);
    const ScanDescription& description = aggregation->description;
    if (list_member(description.group_keys, output)) return true;
    NullTest* test = makeNode(NullTest);
    test->arg = output;
    return scope.can_push_group_filter(description.group_keys, description.aggregates,
                                       lappend(NIL, test));
  }
};

std::optional<SubqueryRows> find_groups(Path* path) {
  const ScanPath* scan = find_scan_path(path, kAggregatePathMethods);
  if (scan == nullptr || scan->description.is_regrouped || scan->description.group_keys == NIL ||
      scan->description.group_filters != scan->local_conditions) {
    return std::nullopt;
  }
  return SubqueryRows{*scan->scope, scan, path->startup_cost + path->rows * kExchangedRowCost};
}

/// `partition` and `order` are SortGroupClauses. `input` is the path that sorts by them.
std::optional<SubqueryRows> find_first_rows(PlannerInfo* root, Path* input, List* partition,
                                            List* order) {
  if (partition == NIL || !IsA(input, SortPath)) return std::nullopt;
  Path* table_path = skip_projections(castNode(SortPath, input)->subpath);
  const std::optional<Cost> cost = find_table_cost(table_path);
  if (!cost) return std::nullopt;
  const PushdownScope scope{.relation_index = static_cast<int>(table_path->parent->relid),
                            .relations = table_path->parent->relids};
  foreach_node(SortGroupClause, clause, list_concat_copy(partition, order)) {
    Node* key = get_sortgroupclause_expr(clause, root->processed_tlist);
    bool is_descending = false;
    const bool is_native = get_sortgroupref_clause_noerr(clause->tleSortGroupRef, partition)
                               ? has_native_equality(clause->eqop, InvalidOid)
                               : has_native_order(*clause, key, is_descending);
    if (!is_native || !scope.can_push_group_key(key)) return std::nullopt;
  }
  const bool is_limited = find_scan_path(table_path, kRowPathMethods)->description.group_limit != 0;
  return SubqueryRows{.scope = scope,
                      .cost = *cost,
                      .limited_row_count = is_limited ? table_path->parent->rows : 0};
}

std::optional<SubqueryRows> find_subquery_rows(PlannerInfo* root, Path* path) {
  // The planner could not turn the other parts of a query level into two plans.
  if (root->init_plans != NIL || root->append_rel_list != NIL || root->parse->cteList != NIL ||
      root->parse->rowMarks != NIL || root->parse->groupingSets != NIL ||
      root->hasAlternativeSubPlans || root->hasPseudoConstantQuals ||
      contain_volatile_functions(reinterpret_cast<Node*>(root->parse))) {
    return std::nullopt;
  }
  path = skip_projections(path);
  // No pushed aggregate depends on the order of its input.
  if (IsA(path, SortPath)) path = skip_projections(castNode(SortPath, path)->subpath);
  if (IsA(path, UpperUniquePath) && root->parse->hasDistinctOn) {
    return find_first_rows(root, castNode(UpperUniquePath, path)->subpath,
                           root->processed_distinctClause, root->parse->sortClause);
  }
  if (IsA(path, WindowAggPath)) {
    const WindowAggPath* window = castNode(WindowAggPath, path);
    if (!selects_first_rows(window->runCondition)) return std::nullopt;
    return find_first_rows(root, window->subpath, window->winclause->partitionClause,
                           window->winclause->orderClause);
  }
  return find_groups(path);
}

std::optional<DistributedPath> find_subquery_path(RelOptInfo* subquery) {
  Path* path = skip_projections(subquery->cheapest_total_path);
  if (!IsA(path, SubqueryScanPath)) return std::nullopt;
  const std::optional<SubqueryRows> rows =
      find_subquery_rows(subquery->subroot, castNode(SubqueryScanPath, path)->subpath);
  if (!rows) return std::nullopt;
  PushdownScope scope{.relations = subquery->relids};
  foreach_node(TargetEntry, output, subquery->subroot->processed_tlist) {
    const bool is_row_number = IsA(output->expr, WindowFunc) &&
                               castNode(WindowFunc, output->expr)->winfnoid == F_ROW_NUMBER;
    Var* column = makeVarFromTargetEntry(static_cast<int>(subquery->relid), output);
    if (find_planned_column_type(*column) &&
        (is_row_number || rows->can_push_output(output->expr))) {
      scope.joined_columns = lappend(scope.joined_columns, column);
    }
  }
  foreach_node(RestrictInfo, condition, subquery->baserestrictinfo) {
    // The plan of the subquery's scan has no runtime values.
    List* runtime_values = NIL;
    extract_runtime_values(reinterpret_cast<Node*>(condition->clause), subquery->relids,
                           &runtime_values);
    if (runtime_values != NIL || !scope.can_push_expression(condition->clause)) return std::nullopt;
  }
  return DistributedPath{scope.joined_columns,
                         rows->cost + kRoundTripCost + subquery->rows * kExchangedRowCost,
                         rows->limited_row_count > kMinRowsPerLimitedGroup * subquery->tuples};
}

}  // namespace

std::optional<DistributedPath> find_distributed_path(PlannerInfo* root, RelOptInfo* relation) {
  if (relation->reloptkind != RELOPT_BASEREL || relation->lateral_relids != nullptr) {
    return std::nullopt;
  }
  if (relation->rtekind == RTE_SUBQUERY) {
    if (planner_rt_fetch(relation->relid, root)->security_barrier) return std::nullopt;
    return find_subquery_path(relation);
  }
  const std::optional<Cost> cost = find_table_cost(relation->cheapest_total_path);
  if (!cost) return std::nullopt;
  return DistributedPath{find_lookup_columns(relation), *cost};
}

bool selects_first_rows(const List* run_conditions) {
  if (list_length(run_conditions) != 1) return false;
  const OpExpr* condition = linitial_node(OpExpr, run_conditions);
  const bool is_rank_left = IsA(linitial(condition->args), WindowFunc);
  const WindowFunc* rank = list_nth_node(WindowFunc, condition->args, is_rank_left ? 0 : 1);
  const bool is_inclusive = std::string_view(get_opname(condition->opno)).ends_with('=');
  return rank->winfnoid == F_ROW_NUMBER && find_max_rank(condition) == (is_inclusive ? 1 : 2);
}

List* find_lookup_columns(const RelOptInfo* input) {
  List* columns = NIL;
  foreach_ptr(Node, output, input->reltarget->exprs) {
    if (IsA(output, Var) && find_joined_column_type(*castNode(Var, output))) {
      columns = lappend(columns, output);
    }
  }
  return columns;
}

}  // namespace nyala
