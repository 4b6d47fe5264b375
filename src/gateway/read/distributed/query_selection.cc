#include "gateway/read/distributed/query_selection.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/plan_translator.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/read/planner/scan_path.h"

extern "C" {
#include <optimizer/clauses.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

/// A statement with more tables is seldom cheap, and takes long to plan twice.
constexpr int kMaxSimpleTableCount = 3;
/// table_paths.cc estimates fewer rows only for a condition on the primary key.
constexpr double kMaxLookupRowCount = 99;

struct StatementSurvey {
  int table_count = 0;
  double row_count = 0;
};

bool survey_statement(Node* node, StatementSurvey* survey) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) {
    const RangeTblEntry* entry = castNode(RangeTblEntry, node);
    if (entry->rtekind != RTE_RELATION || !is_nyala_relation(entry->relid)) return false;
    ++survey->table_count;
    survey->row_count += cpp_call(
        [&] { return get_row_count_estimate(OpenRelation(entry->relid, NoLock).get_relation()); });
    return false;
  }
  if (!IsA(node, Query)) return expression_tree_walker(node, survey_statement, survey);
  return query_tree_walker(castNode(Query, node), survey_statement, survey,
                           QTW_EXAMINE_RTES_BEFORE);
}

/// False for a statement that at most filters and projects the rows of one table.
bool has_operators(const Query* query) {
  return list_length(query->rtable) > 1 || query->hasSubLinks || query->hasAggs ||
         query->hasWindowFuncs || query->distinctClause != NIL || query->sortClause != NIL ||
         (query->rtable != NIL &&
          linitial_node(RangeTblEntry, query->rtable)->rtekind != RTE_RELATION);
}

bool is_row_scan(Plan* plan) { return is_custom_node(plan, kRowScanMethods); }

/// Requires C++ mode.
bool has_subquery(const Plan* plan) {
  return !find_nodes(plan->targetlist, [](const Node* node) { return IsA(node, SubPlan); }).empty();
}

/// Estimates the rows that the gateway receives from the servers in one execution of `plan`. A row
/// that it sends back to each server counts as several.
double estimate_received_rows(Plan* plan) {
  if (is_custom_node(plan, kQueryMethods)) return 0;
  double row_count = 0;
  const bool is_aggregate = is_custom_node(plan, kAggregateScanMethods);
  if (is_aggregate || is_row_scan(plan)) {
    const CustomScan& scan = *castNode(CustomScan, plan);
    const ScanDescription description = unpack_description(scan);
    const bool is_limited = description.limits != NIL || description.group_limit != 0;
    if (!is_limited || is_aggregate) row_count = plan->plan_rows;
    // PostgreSQL gives a time bucket as many values as its column, which is often one per row.
    if (description.groups_per_time_bucket != 0) {
      row_count = std::min<double>(row_count, description.groups_per_time_bucket);
    }
    foreach_ptr(Plan, input, scan.custom_plans) {
      // The first input of an aggregation is its fallback.
      if (!is_aggregate || foreach_current_index(input) > 0) {
        row_count += estimate_received_rows(input) * kJoinedRowCost / DEFAULT_CPU_TUPLE_COST;
      }
    }
    return row_count;
  }
  // A limit per group still returns a row of each group.
  if (IsA(plan, Unique)) return std::max(plan->plan_rows, estimate_received_rows(plan->lefttree));
  if (IsA(plan, NestLoop) && castNode(NestLoop, plan)->nestParams != NIL) {
    // The outer input's own estimate ignores a pushed limit.
    row_count = estimate_received_rows(plan->lefttree);
    return row_count +
           std::min(row_count, plan->lefttree->plan_rows) * estimate_received_rows(plan->righttree);
  }
  visit_children(plan, [&](Plan* child) { row_count += estimate_received_rows(child); });
  return row_count;
}

bool is_cheap_in_gateway(const PlannedStmt& planned, double max_row_count) {
  bool has_subquery_filter = false;
  visit_statement_nodes(planned, [&](Plan* node) {
    has_subquery_filter |=
        is_row_scan(node) && contain_subplans(reinterpret_cast<Node*>(node->qual));
  });
  // The cost accounts for limits, and for the repetitions of subqueries except in a scan's filter.
  if (!has_subquery_filter && planned.planTree->total_cost < max_row_count * cpu_tuple_cost) {
    return true;
  }
  double row_count = estimate_received_rows(planned.planTree);
  foreach_ptr(Plan, subplan, planned.subplans) {
    if (subplan == nullptr) continue;
    if (subplan->extParam != nullptr) max_row_count = std::min(max_row_count, kMaxLookupRowCount);
    row_count += estimate_received_rows(subplan);
  }
  return row_count < max_row_count;
}

bool has_key_lookup(const PlannedStmt& planned, double max_row_count) {
  bool has_lookup = false;
  visit_statement_nodes(planned, [&](Plan* node) {
    if (!is_row_scan(node) || node->plan_rows > kMaxLookupRowCount) return;
    const Oid relation_id =
        list_nth_node(RangeTblEntry, planned.rtable, castNode(CustomScan, node)->scan.scanrelid - 1)
            ->relid;
    has_lookup |= cpp_call([&] {
      return get_row_count_estimate(OpenRelation(relation_id, NoLock).get_relation()) >=
             max_row_count;
    });
  });
  return has_lookup;
}

/// Puts a NyalaQuery above each largest subtree that can be translated. Requires C++ mode.
class SubtreeSelection {
 public:
  SubtreeSelection(PlannedStmt& planned, double max_row_count)
      : planned_(planned), max_row_count_(max_row_count), translation_{&planned} {}

  /// Returns true if the gateway receives few rows of the remaining scans.
  bool add_query_nodes() {
    select_subtrees(planned_.planTree, /*needs_order=*/true);
    // A subplan follows those that it uses.
    for (int index = list_length(planned_.subplans); index-- > 0;) {
      auto* plan = static_cast<Plan*>(list_nth(planned_.subplans, index));
      if (plan == nullptr || distributed_nodes_.contains(plan)) continue;
      select_subtrees(plan, /*needs_order=*/true);
      lfirst(list_nth_cell(planned_.subplans, index)) = plan;
    }
    return !distributed_nodes_.empty() && remaining_row_count_ <= distributed_row_count_;
  }

 private:
  /// False for a node that only passes on rows, or whose parent requires its type.
  bool can_benefit(Plan* plan) const {
    if (is_custom_node(plan, kAggregateScanMethods)) return plan->plan_rows >= max_row_count_;
    if (is_row_scan(plan)) return plan->qual != NIL || has_subquery(plan);
    switch (nodeTag(plan)) {
      case T_IncrementalSort:
      case T_Sort:
        return plan->plan_rows >= max_row_count_;
      case T_Limit:
      case T_SubqueryScan:
      case T_Result: {
        Plan* input =
            IsA(plan, SubqueryScan) ? castNode(SubqueryScan, plan)->subplan : plan->lefttree;
        if (input == nullptr) return false;
        if (IsA(input, Sort) || IsA(input, IncrementalSort)) {
          // A scan or an aggregation applies a limit by itself.
          input = input->lefttree;
          if (IsA(input, Append)) return true;
        }
        return can_benefit(input) || plan->qual != NIL || has_subquery(plan);
      }
      case T_Agg:
      case T_CteScan:
      case T_Group:
      case T_HashJoin:
      case T_MergeJoin:
      case T_NestLoop:
      case T_SetOp:
      case T_Unique:
      case T_WindowAgg:
        return true;
      default:
        return false;
    }
  }

  /// A WITH query must run once. Returns false, and leaves it to the gateway, if a node outside the
  /// last translation reads one that is inside.
  bool has_all_with_readers() {
    std::vector<const CteScan*> readers;
    pg_call([&] {
      visit_statement_nodes(planned_, [&](Plan* node) {
        if (IsA(node, CteScan)) readers.push_back(castNode(CteScan, node));
      });
    });
    const auto is_inside = [&](const CteScan* reader) {
      return translation_.translated_nodes.contains(&reader->scan.plan);
    };
    return std::ranges::all_of(readers, [&](const CteScan* reader) {
      return !is_inside(reader) || std::ranges::all_of(readers, [&](const CteScan* other) {
        return other->ctePlanId != reader->ctePlanId || is_inside(other);
      });
    });
  }

  bool try_translation(Plan* plan, bool needs_order) try {
    translation_.translated_nodes.clear();
    const TranslatedQuery query = translate_plan(translation_, plan, needs_order);
    return !query.relation_indexes.empty() && has_all_with_readers();
  } catch (const UnsupportedExpression& cause) {
    pg_call([&] {
      elog(DEBUG1, "cannot distribute plan node %d: %s:%u", plan->plan_node_id,
           cause.location.file_name(), cause.location.line());
    });
    return false;
  }

  void select_subtrees(Plan*& plan, bool needs_order, bool can_replace = true) {
    if (can_replace && can_benefit(plan) && try_translation(plan, needs_order)) {
      for (const Plan* node : translation_.translated_nodes) {
        if (distributed_nodes_.insert(node).second && is_row_scan(const_cast<Plan*>(node))) {
          distributed_row_count_ += node->plan_rows;
        }
      }
      plan = pg_call([&] { return make_query_node(plan, needs_order); });
      return;
    }
    if (is_row_scan(plan) || is_custom_node(plan, kAggregateScanMethods)) {
      remaining_row_count_ += pg_call([&] { return estimate_received_rows(plan); });
      return;
    }
    std::vector<Plan*> children;
    pg_call([&] { visit_children(plan, [&](Plan* child) { children.push_back(child); }); });
    // A hash join keeps the order of its outer input in practice, but promises none.
    const bool ignores_order = IsA(plan, Sort) || IsA(plan, Hash) || IsA(plan, HashJoin);
    for (Plan*& child : children) {
      // A merge join moves backward in its inner input.
      select_subtrees(child, !ignores_order, !IsA(plan, MergeJoin) || child != plan->righttree);
    }
    auto next_child = children.begin();
    pg_call([&] { visit_children(plan, [&](Plan*& child) { child = *next_child++; }); });
  }

  PlannedStmt& planned_;
  const double max_row_count_;
  StatementTranslation translation_;
  absl::flat_hash_set<const Plan*> distributed_nodes_;
  /// The estimated rows of the scans inside and outside the distributed queries.
  double distributed_row_count_ = 0;
  double remaining_row_count_ = 0;
};

/// Only the plan has the views that an inlined SQL function reads.
bool has_barrier_view(const PlannedStmt& planned) {
  foreach_node(RangeTblEntry, entry, planned.rtable) {
    if (entry->security_barrier) return true;
  }
  return false;
}

/// Returns null if too little of the statement can be distributed.
PlannedStmt* plan_distributed(Query* query, QueryPlanner plan_query, double max_row_count) {
  // The servers only hash, so the join order must be the best for hash joins. A sort below an
  // aggregation must have only its group keys.
  const int setting_level = NewGUCNestLevel();
  for (const char* name : {"enable_mergejoin", "enable_nestloop", "enable_presorted_aggregate"}) {
    set_config_option(name, "off", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
  }
  PlannedStmt* planned = plan_query(query, /*is_distributed=*/true);
  AtEOXact_GUC(true, setting_level);
  // The row counts of the stages would reveal facts about the rows that a barrier view hides.
  if (has_barrier_view(*planned)) return nullptr;
  const bool is_distributed = planned->rowMarks == NIL && cpp_call([&] {
                                return SubtreeSelection(*planned, max_row_count).add_query_nodes();
                              });
  return is_distributed ? planned : nullptr;
}

}  // namespace

void restore_group_expressions(PlannerInfo* root) {
  foreach_node(SortGroupClause, clause, root->parse->groupClause) {
    List*& kept_clauses = root->processed_groupClause;
    if (get_sortgroupref_clause_noerr(clause->tleSortGroupRef, kept_clauses) != nullptr) continue;
    Node* const key = get_sortgroupclause_expr(clause, root->processed_tlist);
    if (IsA(key, Var) || !contain_var_clause(key)) continue;
    kept_clauses = lappend(list_copy(kept_clauses), clause);
  }
}

PlannedStmt* plan_best_placement(const PlannerCall& call, QueryPlanner plan_query) {
  Query* const query = call.query;
  const double max_row_count = get_settings().distributed_query_rows;
  // As for a parallel plan, the statement must only read, and run to its end in one direction.
  if (max_row_count < 0 || (call.cursor_options & CURSOR_OPT_PARALLEL_OK) == 0 ||
      query->commandType != CMD_SELECT || query->hasModifyingCTE || !has_operators(query)) {
    return plan_query(query, /*is_distributed=*/false);
  }
  StatementSurvey survey;
  survey_statement(reinterpret_cast<Node*>(query), &survey);
  if (survey.table_count == 0 || survey.row_count < max_row_count ||
      may_call_volatile_function(query)) {
    return plan_query(query, /*is_distributed=*/false);
  }
  Query* const copy = castNode(Query, copyObjectImpl(query));
  const bool may_stop_early = query->limitCount != nullptr && query->sortClause == NIL;
  PlannedStmt* distributed = nullptr;
  const bool is_distributed_first = survey.table_count > kMaxSimpleTableCount && !may_stop_early;
  if (is_distributed_first) {
    distributed = plan_distributed(copy, plan_query, max_row_count);
    if (distributed != nullptr && !has_key_lookup(*distributed, max_row_count)) return distributed;
  }
  PlannedStmt* const local = plan_query(query, /*is_distributed=*/false);
  if (is_cheap_in_gateway(*local, max_row_count)) return local;
  if (!is_distributed_first) distributed = plan_distributed(copy, plan_query, max_row_count);
  return distributed != nullptr ? distributed : local;
}

}  // namespace nyala
