#include "gateway/read/planner/table_conditions.h"

#include <algorithm>
#include <limits>
#include <span>
#include <utility>

#include "gateway/read/planner/table_paths.h"
#include "gateway/read/scan_description.h"

extern "C" {
#include <optimizer/clauses.h>
#include <optimizer/cost.h>
}

namespace nyala {
namespace {

/// The planner does not link a subquery to its range table entry until it has been planned. So
/// this is also true beside a security-barrier view that will be planned later.
bool may_be_in_barrier_view(const PlannerInfo* root) {
  while ((root = root->parent_root) != nullptr) {
    for (int index = 1; index < root->simple_rel_array_size; ++index) {
      const RelOptInfo* relation = root->simple_rel_array[index];
      if (relation != nullptr && root->simple_rte_array[index]->security_barrier &&
          relation->subroot == nullptr) {
        return true;
      }
    }
  }
  return false;
}

bool is_leakproof(const RestrictInfo* condition) {
  return !contain_leaked_vars(reinterpret_cast<Node*>(condition->clause));
}

/// Conditions without columns come first, as in PostgreSQL, and may keep others from failing.
Index get_rank(const RestrictInfo* condition) {
  return condition->pseudoconstant ? 0 : condition->security_level + 1;
}

/// The sort is stable.
List* insert_by_rank(List* conditions, RestrictInfo* condition) {
  int index = list_length(conditions);
  while (index > 0 &&
         get_rank(list_nth_node(RestrictInfo, conditions, index - 1)) > get_rank(condition)) {
    --index;
  }
  return list_insert_nth(conditions, index, condition);
}

}  // namespace

List* sort_conditions(PlannerInfo* root, List* conditions) {
  // Only their position shows which conditions are those of a barrier view.
  if (list_length(conditions) < 2 || may_be_in_barrier_view(root)) return conditions;
  // This sets the eval_cost of each condition.
  QualCost total_cost;
  cost_qual_eval(&total_cost, conditions, root);
  List* sorted = list_copy(conditions);
  std::ranges::stable_sort(std::span(sorted->elements, sorted->length), {}, [](ListCell cell) {
    const auto* condition = static_cast<const RestrictInfo*>(cell.ptr_value);
    return std::pair(get_rank(condition), condition->eval_cost.per_tuple);
  });
  return sorted;
}

DividedConditions divide_conditions(PlannerInfo* root, const RelOptInfo* table,
                                    const PushdownScope& scope, List* conditions) {
  // The planner moves leakproof conditions into a barrier view, among the view's own.
  const bool is_in_barrier_view = may_be_in_barrier_view(root);
  const auto may_be_security_condition = [&](const RestrictInfo* condition) {
    return is_in_barrier_view || condition->security_level < root->qual_security_level;
  };
  DividedConditions divided;
  List* pushable = NIL;
  Index min_local_level = std::numeric_limits<Index>::max();
  foreach_node(RestrictInfo, condition, conditions) {
    divided.has_security_order |= may_be_security_condition(condition);
    // The servers cannot tell whether a row passes a local condition and so reaches the subquery.
    // An index scan of PostgreSQL also runs the subquery of a key condition first.
    const bool has_guarded_subquery = divided.local != NIL &&
                                      contains_subquery_result(condition->clause, root) &&
                                      !is_key_condition(condition, table);
    if (!has_guarded_subquery && scope.can_push_expression(condition->clause)) {
      pushable = lappend(pushable, condition);
      continue;
    }
    divided.local = insert_by_rank(divided.local, condition);
    divided.has_local_security_condition |= may_be_security_condition(condition);
    min_local_level = std::min(min_local_level, condition->security_level);
  }
  foreach_node(RestrictInfo, condition, pushable) {
    const bool must_wait =
        divided.has_local_security_condition &&
        (is_leakproof(condition)
             ? !is_key_condition(condition, table) &&
                   (is_in_barrier_view || condition->security_level > min_local_level)
             : condition->security_level > min_local_level);
    List*& destination = must_wait ? divided.local : divided.pushed;
    destination = insert_by_rank(destination, condition);
  }
  foreach_node(RestrictInfo, condition, divided.pushed) {
    if (!may_be_security_condition(condition)) continue;
    divided.pushed_security_count = foreach_current_index(condition) + 1;
  }
  return divided;
}

}  // namespace nyala
