#include "gateway/read/planner/query_rewrites.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "gateway/catalog/relation_table.h"

extern "C" {
#include <access/transam.h>
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

/// About 20 ms. A cheaper plan has little to gain from a second form.
constexpr Cost kMinReplannedCost = 2000;
/// The number of groups is a rough estimate, so the alternative must seem clearly better.
constexpr double kMaxAlternativeCostRatio = 0.7;

/// True for a query that selects columns of one Nyala table, perhaps with a condition.
bool is_plain_table_scan(const Query* query) {
  if (query->commandType != CMD_SELECT || list_length(query->rtable) != 1 || query->hasSubLinks ||
      query->distinctClause != NIL || query->havingQual != nullptr || query->groupingSets != NIL ||
      query->sortClause != NIL || query->limitCount != nullptr || query->limitOffset != nullptr ||
      query->rowMarks != NIL) {
    return false;
  }
  foreach_node(TargetEntry, output, query->targetList) {
    if (!IsA(output->expr, Var)) return false;
  }
  const RangeTblEntry* table = rt_fetch(1, query->rtable);
  return table->rtekind == RTE_RELATION && table->securityQuals == NIL &&
         is_nyala_relation(table->relid);
}

struct ConditionSearch {
  /// The query level whose conditions are examined, and the WITH query that would be inlined.
  const Query* query = nullptr;
  const CommonTableExpr* inlined = nullptr;
};

/// True unless the values of a row cannot make `node` fail.
bool can_fail_on_row(Node* node, ConditionSearch* search) {
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_Var: {
      const Var* column = castNode(Var, node);
      if (column->varlevelsup > 0) return true;
      // The planner replaces the column of a subquery by its expression.
      const RangeTblEntry* entry = rt_fetch(column->varno, search->query->rtable);
      return entry->rtekind != RTE_RELATION &&
             (entry->rtekind != RTE_CTE || strcmp(entry->ctename, search->inlined->ctename) != 0);
    }
    case T_Aggref:
      return false;
    case T_OpExpr:
      if (is_builtin_comparison(castNode(OpExpr, node)->opno)) break;
      return contain_vars_of_level(node, 0);
    case T_ScalarArrayOpExpr:
      if (is_builtin_comparison(castNode(ScalarArrayOpExpr, node)->opno)) break;
      return contain_vars_of_level(node, 0);
    case T_BoolExpr:
    case T_List:
    case T_NullTest:
    case T_RelabelType:
      break;
    default:
      return contain_vars_of_level(node, 0);
  }
  return expression_tree_walker(node, can_fail_on_row, search);
}

/// True if a condition at any level of a statement can fail on a row.
bool has_failing_condition(Node* node, ConditionSearch* search) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    ConditionSearch level{castNode(Query, node), search->inlined};
    return can_fail_on_row(level.query->havingQual, &level) ||
           query_tree_walker(castNode(Query, node), has_failing_condition, &level, 0);
  }
  if (IsA(node, CommonTableExpr)) {
    const CommonTableExpr* other = castNode(CommonTableExpr, node);
    if (other == search->inlined) return false;
    if (strcmp(other->ctename, search->inlined->ctename) == 0) return true;
  }
  return (IsA(node, FromExpr) && can_fail_on_row(castNode(FromExpr, node)->quals, search)) ||
         (IsA(node, JoinExpr) && can_fail_on_row(castNode(JoinExpr, node)->quals, search)) ||
         expression_tree_walker(node, has_failing_condition, search);
}

/// PostgreSQL materializes a WITH query that is used twice, which sends all of its rows to the
/// gateway. Inlining mixes its condition with those of its users, so theirs must not rely on it.
void inline_table_scans(Query* query, Query* statement) {
  foreach_node(CommonTableExpr, definition, query->cteList) {
    const Query* scan = castNode(Query, definition->ctequery);
    if (definition->cterefcount < 2 || definition->ctematerialized != CTEMaterializeDefault ||
        !is_plain_table_scan(scan)) {
      continue;
    }
    ConditionSearch search{scan, definition};
    Node* condition = scan->jointree->quals;
    if (condition == nullptr ||
        (!can_fail_on_row(condition, &search) &&
         !has_failing_condition(reinterpret_cast<Node*>(statement), &search))) {
      // The planner still materializes one that calls a volatile function.
      definition->ctematerialized = CTEMaterializeNever;
    }
  }
}

bool rewrite_levels(Node* node, Query* statement) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, rewrite_levels, statement);
  Query* query = castNode(Query, node);
  inline_table_scans(query, statement);
  aggregate_union_branches(query);
  return query_tree_walker(query, rewrite_levels, statement, 0);
}

bool has_aggregated_join(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, has_aggregated_join, nullptr);
  return may_aggregate_before_joins(castNode(Query, node)) ||
         query_tree_walker(castNode(Query, node), has_aggregated_join, nullptr, 0);
}

bool aggregate_levels(Node* node, bool* has_changed) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, aggregate_levels, has_changed);
  *has_changed |= aggregate_before_joins(castNode(Query, node));
  return query_tree_walker(castNode(Query, node), aggregate_levels, has_changed, 0);
}

}  // namespace

bool is_builtin_comparison(Oid operator_id) {
  constexpr std::array<std::string_view, 6> kNames = {"=", "<>", "<", "<=", ">", ">="};
  return operator_id < FirstGenbkiObjectId &&
         std::ranges::contains(kNames, std::string_view(get_opname(operator_id)));
}

PlannedStmt* plan_cheaper_form(Query* statement,
                               absl::FunctionRef<PlannedStmt*(Query*)> plan_query) {
  if (statement->commandType != CMD_SELECT ||
      !has_aggregated_join(reinterpret_cast<Node*>(statement), nullptr)) {
    return plan_query(statement);
  }
  Query* alternative = castNode(Query, copyObjectImpl(statement));
  PlannedStmt* planned = plan_query(statement);
  const Cost cost = planned->planTree->total_cost;
  bool has_changed = false;
  if (cost >= kMinReplannedCost)
    aggregate_levels(reinterpret_cast<Node*>(alternative), &has_changed);
  if (!has_changed) return planned;
  PlannedStmt* other = plan_query(alternative);
  return other->planTree->total_cost < cost * kMaxAlternativeCostRatio ? other : planned;
}

void rewrite_for_pushdown(Query* statement) {
  rewrite_levels(reinterpret_cast<Node*>(statement), statement);
}

}  // namespace nyala
