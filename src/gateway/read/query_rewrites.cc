#include "gateway/read/query_rewrites.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "gateway/read/aggregate_node.h"
#include "gateway/read/remote_scan.h"
#include "gateway/read/speculation_node.h"
#include "gateway/relation_table.h"

extern "C" {
#include <access/transam.h>
#include <optimizer/optimizer.h>
#include <parser/parsetree.h>
#include <utils/fmgroids.h>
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

bool has_failing_node(Node* node, void* /*context*/) {
  constexpr std::array<Oid, 6> kSafeFunctions = {F_NUMERIC_ADD,  F_NUMERIC_SUB,  F_NUMERIC_MUL,
                                                 F_NUMERIC_INT2, F_NUMERIC_INT4, F_NUMERIC_INT8};
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_FuncExpr:
      if (!std::ranges::contains(kSafeFunctions, castNode(FuncExpr, node)->funcid)) return true;
      break;
    case T_OpExpr: {
      const Oid operator_id = castNode(OpExpr, node)->opno;
      if (!is_builtin_comparison(operator_id) &&
          !std::ranges::contains(kSafeFunctions, get_opcode(operator_id))) {
        return true;
      }
      break;
    }
    case T_BoolExpr:
    case T_CaseExpr:
    case T_CoalesceExpr:
    case T_Const:
    case T_List:
    case T_NullTest:
    case T_Param:
    case T_RelabelType:
    case T_TargetEntry:
    case T_Var:
      break;
    default:
      return true;
  }
  return expression_tree_walker(node, has_failing_node, nullptr);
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

bool aggregate_levels(Node* node, RewriteOutcome* outcome) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, aggregate_levels, outcome);
  *outcome = std::max(*outcome, aggregate_before_joins(castNode(Query, node)));
  return query_tree_walker(castNode(Query, node), aggregate_levels, outcome, 0);
}

/// Returns the NyalaAggregate that is the only input of `planned`, or nullptr.
const CustomScan* find_pushed_aggregation(const PlannedStmt* planned) {
  Plan* plan = planned->planTree;
  while (plan->lefttree != nullptr && plan->righttree == nullptr) plan = plan->lefttree;
  const bool is_pushed =
      IsA(plan, CustomScan) && castNode(CustomScan, plan)->methods == &kAggregateScanMethods;
  return is_pushed ? castNode(CustomScan, plan) : nullptr;
}

/// Leaves out the groups of a pushed join: each form returns them, but estimates another number.
Cost get_comparable_cost(const PlannedStmt* planned) {
  const CustomScan* pushed = find_pushed_aggregation(planned);
  return pushed != nullptr && planned->subplans == NIL &&
                 unpack_description(*pushed).join_types != NIL
             ? pushed->scan.plan.startup_cost
             : planned->planTree->total_cost;
}

/// The lookups of a subquery are cheaper for few outer rows, or if the gateway would read all
/// groups.
bool is_worth_decorrelating(const PlannedStmt* joined_plan) {
  const CustomScan* pushed = find_pushed_aggregation(joined_plan);
  return pushed != nullptr && 1000.0 * unpack_description(*pushed).estimated_kilorows >=
                                  get_max_gateway_row_count() / 8.0;
}

}  // namespace

bool is_builtin_comparison(Oid operator_id) {
  constexpr std::array<std::string_view, 6> kNames = {"=", "<>", "<", "<=", ">", ">="};
  return operator_id < FirstGenbkiObjectId &&
         std::ranges::contains(kNames, std::string_view(get_opname(operator_id)));
}

bool can_expression_fail(void* expression) {
  return has_failing_node(static_cast<Node*>(expression), nullptr);
}

PlannedStmt* plan_cheaper_form(Query* statement,
                               absl::FunctionRef<PlannedStmt*(Query*)> plan_query) {
  if (Query* joined_form = decorrelate_subqueries(statement)) {
    // The joins change the order of the conditions.
    const bool is_speculative = can_expression_fail(joined_form->jointree->quals);
    PlannedStmt* planned = plan_query(joined_form);
    if (is_worth_decorrelating(planned)) {
      if (!is_speculative) return planned;
      if (allows_speculation(statement)) {
        return add_speculation_node(planned, plan_query(statement), /*is_aggregation=*/true);
      }
    }
  }
  if (statement->commandType != CMD_SELECT ||
      !has_aggregated_join(reinterpret_cast<Node*>(statement), nullptr)) {
    return plan_query(statement);
  }
  Query* alternative = castNode(Query, copyObjectImpl(statement));
  PlannedStmt* planned = plan_query(statement);
  const Cost cost = get_comparable_cost(planned);
  RewriteOutcome outcome = RewriteOutcome::kUnchanged;
  if (cost >= kMinReplannedCost) aggregate_levels(reinterpret_cast<Node*>(alternative), &outcome);
  const bool is_speculative = outcome == RewriteOutcome::kSpeculative;
  if (outcome == RewriteOutcome::kUnchanged ||
      (is_speculative && !allows_speculation(alternative))) {
    return planned;
  }
  PlannedStmt* other = plan_query(alternative);
  if (get_comparable_cost(other) >= cost * kMaxAlternativeCostRatio) return planned;
  return is_speculative ? add_speculation_node(other, planned, statement->hasAggs) : other;
}

void rewrite_for_pushdown(Query* statement) {
  rewrite_levels(reinterpret_cast<Node*>(statement), statement);
}

}  // namespace nyala
