#include "gateway/read/planner/group_limit.h"

#include <algorithm>

#include "exec/expression/scalar_operations.h"
#include "exec/plan/plan_validation.h"
#include "gateway/read/executor/group_numbering.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/executor/row_hash.h"
#include "gateway/read/planner/scan_path.h"
#include "gateway/read/planner/table_paths.h"
#include "gateway/read/translation/pushdown_scope.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <utils/fmgroids.h>
#include <utils/selfuncs.h>
}

namespace nyala {
namespace {

constexpr int64_t kMaxRank = 1000;
/// With more parts than N, few of a group's first N rows share one.
constexpr int64_t kPartsPerRank = 3;
constexpr uint64_t kMaxPartCount = 1'000'000;

/// Sets the group limit of the scans of `input`. `partition` and `order` are SortGroupClauses.
void limit_groups(PlannerInfo* root, RelOptInfo* input, List* partition, List* order,
                  int64_t max_rank) {
  if (order == NIL || !is_nyala_table(root, input) || root->parse->hasTargetSRFs ||
      root->parse->hasAggs || root->parse->groupClause != NIL ||
      contain_volatile_functions(reinterpret_cast<Node*>(root->processed_tlist)) ||
      contains_subquery_result(root->processed_tlist, root)) {
    return;
  }
  const PushdownScope scope{.relation_index = static_cast<int>(input->relid),
                            .relations = input->relids};
  List* keys = NIL;
  foreach_node(SortGroupClause, clause, partition) {
    Node* key = get_sortgroupclause_expr(clause, root->processed_tlist);
    if (!has_native_equality(clause->eqop, InvalidOid) || !scope.can_push_group_key(key)) return;
    keys = lappend(keys, key);
  }
  SortGroupClause* clause = linitial_node(SortGroupClause, order);
  Node* sort_key = get_sortgroupclause_expr(clause, root->processed_tlist);
  bool is_descending = false;
  if (!has_native_order(*clause, sort_key, is_descending) || !scope.can_push_expression(sort_key) ||
      estimate_num_groups(root, keys, input->rows, nullptr, nullptr) > kMaxPartCount) {
    return;
  }
  foreach_ptr(Path, path, input->pathlist) {
    while (IsA(path, ProjectionPath)) path = castNode(ProjectionPath, path)->subpath;
    if (!IsA(path, CustomPath) || castNode(CustomPath, path)->methods != &kRowPathMethods) continue;
    auto& scan = *reinterpret_cast<ScanPath*>(path);
    if (scan.local_conditions != NIL) continue;
    scan.description.group_limit = static_cast<int>(max_rank);
    scan.description.group_keys = keys;
    scan.description.sort_keys = lappend(NIL, sort_key);
    scan.description.sort_options = lappend_int(
        NIL, (is_descending ? kSortDescending : 0) | (clause->nulls_first ? kSortNullsFirst : 0));
  }
}

/// True for a window function whose value can depend on the rows after the current one.
bool has_other_window_function(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (!IsA(node, WindowFunc)) {
    return expression_tree_walker(node, has_other_window_function, nullptr);
  }
  const Oid function = castNode(WindowFunc, node)->winfnoid;
  return function != F_ROW_NUMBER && function != F_RANK_ && function != F_DENSE_RANK_;
}

/// Returns a rank above which a run condition of a WindowAgg is false, or 0.
int64_t find_max_rank(const OpExpr* condition) {
  const bool is_rank_left = IsA(linitial(condition->args), WindowFunc);
  const void* bound = list_nth(condition->args, is_rank_left ? 1 : 0);
  const std::string_view name = get_opname(condition->opno);
  if (condition->opno >= FirstGenbkiObjectId || !IsA(bound, Const) ||
      !(is_rank_left ? name == "<" || name == "<=" : name == ">" || name == ">=")) {
    return 0;
  }
  const auto* constant = static_cast<const Const*>(bound);
  if (constant->constisnull) return 0;
  if (constant->consttype == INT2OID) return DatumGetInt16(constant->constvalue);
  if (constant->consttype == INT4OID) return DatumGetInt32(constant->constvalue);
  return constant->consttype == INT8OID ? DatumGetInt64(constant->constvalue) : 0;
}

/// Returns the `rank`-th best of the distinct values that `best_values` has in each group, or NULL.
std::vector<Value> find_thresholds(const GroupNumbering& groups, const Column& best_values,
                                   size_t rank, bool is_descending) {
  std::vector<std::vector<ValueView>> candidates(groups.group_count);
  for (size_t row = 0; row < best_values.get_row_count(); ++row) {
    if (best_values.is_null(row)) continue;
    candidates[groups.row_numbers[row]].push_back(best_values.get_value(row));
  }
  const auto is_better = [&](const ValueView& left, const ValueView& right) {
    return is_descending ? exec::compare_values(left, right) > 0
                         : exec::compare_values(left, right) < 0;
  };
  std::vector<Value> thresholds;
  thresholds.reserve(candidates.size());
  for (std::vector<ValueView>& values : candidates) {
    std::ranges::sort(values, is_better);
    values.erase(std::ranges::unique(values, std::not_fn(is_better)).begin(), values.end());
    thresholds.push_back(values.size() >= rank ? copy_value(values[rank - 1]) : Value());
  }
  return thresholds;
}

}  // namespace

void push_rank_limit(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output) {
  if (list_length(root->parse->windowClause) != 1 || output->pathlist == NIL ||
      !IsA(linitial(output->pathlist), WindowAggPath) ||
      has_other_window_function(reinterpret_cast<Node*>(root->processed_tlist), nullptr)) {
    return;
  }
  const WindowAggPath* window = linitial_node(WindowAggPath, output->pathlist);
  foreach_node(OpExpr, condition, window->runCondition) {
    const int64_t max_rank = find_max_rank(condition);
    if (max_rank < 1 || max_rank > kMaxRank) continue;
    return limit_groups(root, input, window->winclause->partitionClause,
                        window->winclause->orderClause, max_rank);
  }
}

void push_distinct_on(PlannerInfo* root, RelOptInfo* input) {
  const Query* query = root->parse;
  List* order = NIL;
  foreach_node(SortGroupClause, clause, query->sortClause) {
    if (get_sortgroupref_clause_noerr(clause->tleSortGroupRef, query->distinctClause) == nullptr) {
      order = lappend(order, clause);
    }
  }
  limit_groups(root, input, query->distinctClause, order, 1);
}

bool add_group_thresholds(RemoteScan& remote, ExpressionTranslator& translator,
                          const ScanDescription& description, ScanPlan& plan) try {
  const bool is_descending = (linitial_int(description.sort_options) & kSortDescending) != 0;
  const Expression sort_key =
      translator.translate_expression(linitial(description.sort_keys)).value;
  std::vector<Expression> keys;
  foreach_ptr(Node, key, description.group_keys) {
    add_distinct_element(keys, translator.translate_group_key(key).value);
  }
  ScanPlan parts_plan{
      .keys = plan.keys,
      .filter = plan.filter,
      .projections = keys,
      .aggregates = {{is_descending ? AggregateKind::kMax : AggregateKind::kMin, sort_key}},
      .is_aggregation = true,
      .max_group_count = kMaxPartCount};
  if (description.group_limit > 1) {
    parts_plan.projections.push_back(
        make_row_hash(remote.get_schema(), description.group_limit * kPartsPerRank));
  }
  const ColumnBatch parts = remote.read_all_rows(std::move(parts_plan));
  const GroupNumbering groups = number_groups(keys, parts);
  Expression threshold = make_group_value(
      groups, sort_key.type,
      find_thresholds(groups, parts.columns.back(), description.group_limit, is_descending));
  ScanPlan limited_plan = plan;
  // A row whose sort key is NULL stays, wherever it sorts.
  add_filter(limited_plan,
             replace_null_predicate(make_node(is_descending ? ExpressionKind::kGreaterOrEqual
                                                            : ExpressionKind::kLessOrEqual,
                                              kBooleanType, sort_key, std::move(threshold)),
                                    true));
  if (!validate_scan_plan(limited_plan)) return false;
  plan = std::move(limited_plan);
  return true;
} catch (const UnsupportedExpression&) {
  return false;
}

}  // namespace nyala
