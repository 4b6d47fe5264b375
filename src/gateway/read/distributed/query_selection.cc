#include "gateway/read/distributed/query_selection.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/plan_estimates.h"
#include "gateway/read/distributed/plan_translator.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/read/planner/repeated_subqueries.h"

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
/// Above this number of servers, the requests of the stages cost more than
/// nyala.distributed_query_rows rows in the gateway, so that threshold grows in proportion.
constexpr double kBaseServerCount = 16;

struct StatementSurvey {
  int table_count = 0;
  double row_count = 0;
  /// Of the table that has the most.
  size_t server_count = 0;
};

bool survey_statement(Node* node, StatementSurvey* survey) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) {
    const RangeTblEntry* entry = castNode(RangeTblEntry, node);
    if (entry->rtekind != RTE_RELATION || !is_nyala_relation(entry->relid)) return false;
    ++survey->table_count;
    cpp_call([&] {
      const OpenRelation table(entry->relid, NoLock);
      survey->row_count += get_row_count_estimate(table.get_relation());
      if (const TableId id = get_relation_table(table.get_relation())->table_id) {
        survey->server_count = std::max(survey->server_count, count_cached_table_servers(id));
      }
    });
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

bool is_cheap_in_gateway(const PlannedStmt& planned, double max_row_count, double server_factor) {
  bool has_subquery_filter = false;
  visit_statement_nodes(planned, [&](Plan* node) {
    has_subquery_filter |=
        is_row_scan(node) && contain_subplans(reinterpret_cast<Node*>(node->qual));
  });
  // The cost accounts for limits, and for the repetitions of subqueries except in a scan's filter.
  if (!has_subquery_filter && planned.planTree->total_cost < max_row_count * cpu_tuple_cost) {
    return true;
  }
  double row_count = estimate_received_rows(planned.planTree, server_factor);
  foreach_ptr(Plan, subplan, planned.subplans) {
    if (subplan == nullptr) continue;
    if (subplan->extParam != nullptr) max_row_count = std::min(max_row_count, kMaxLookupRowCount);
    row_count += estimate_received_rows(subplan, server_factor);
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

/// Returns the plan IDs of the EXISTS subqueries of `planned`. Requires C++ mode.
absl::flat_hash_set<int> list_exists_plans(const PlannedStmt& planned) {
  std::vector<const void*> expressions;
  pg_call([&] {
    visit_statement_nodes(planned, [&](Plan* node) {
      expressions.insert(expressions.end(), {node->initPlan, node->targetlist, node->qual});
      if (IsA(node, NestLoop) || IsA(node, HashJoin) || IsA(node, MergeJoin)) {
        expressions.push_back(reinterpret_cast<Join*>(node)->joinqual);
      }
    });
  });
  absl::flat_hash_set<int> plan_ids;
  for (const void* expression : expressions) {
    for (Node* node : find_nodes(expression, [](const Node* part) { return IsA(part, SubPlan); })) {
      const SubPlan& subquery = *castNode(SubPlan, node);
      if (subquery.subLinkType == EXISTS_SUBLINK) plan_ids.insert(subquery.plan_id);
    }
  }
  return plan_ids;
}

/// Returns LIMIT 1 of `input`.
Plan* make_first_row_node(Plan* input) {
  Limit* const limit = makeNode(Limit);
  Plan& plan = limit->plan;
  initialize_parent_node(plan, input);
  plan.total_cost =
      plan.startup_cost + (plan.total_cost - plan.startup_cost) / clamp_row_est(plan.plan_rows);
  plan.plan_rows = 1;
  limit->limitOption = LIMIT_OPTION_COUNT;
  limit->limitCount =
      reinterpret_cast<Node*>(makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(1),
                                        /*constisnull=*/false, /*constbyval=*/true));
  return &plan;
}

/// Puts a NyalaQuery above each largest subtree that can be translated. Requires C++ mode.
class SubtreeSelection {
 public:
  SubtreeSelection(PlannedStmt& planned, double max_row_count)
      : planned_(planned), max_row_count_(max_row_count), translation_{&planned} {}

  /// Returns true if the gateway receives few rows of the remaining scans.
  bool add_query_nodes() {
    record_repeated_nodes();
    select_subtrees(planned_.planTree, planned_.planTree->total_cost, /*needs_order=*/true);
    const absl::flat_hash_set<int> exists_plan_ids = list_exists_plans(planned_);
    // A subplan follows those that it uses.
    for (int index = list_length(planned_.subplans); index-- > 0;) {
      auto* plan = static_cast<Plan*>(list_nth(planned_.subplans, index));
      if (plan == nullptr || distributed_nodes_.contains(plan)) continue;
      if (exists_plan_ids.contains(index + 1)) {
        plan = pg_call([&] { return make_first_row_node(plan); });
      }
      select_subtrees(plan, plan->total_cost, /*needs_order=*/true);
      lfirst(list_nth_cell(planned_.subplans, index)) = plan;
    }
    return !distributed_nodes_.empty() && remaining_row_count_ <= distributed_row_count_;
  }

 private:
  /// The servers break ties and round sums differently in each copy of a subquery.
  void record_repeated_nodes() {
    pg_call([&] {
      const RepeatedSubtrees subtrees = find_repeated_subtrees(planned_);
      constant_parameters_ = subtrees.constant_parameters;
      foreach_ptr(Plan, root, subtrees.copied_roots) translation_.unsupported_nodes.insert(root);
      foreach_ptr(Plan, root, subtrees.roots) {
        visit_nodes(root, [&](const Plan* node) { repeated_nodes_.insert(node); });
      }
    });
  }

  /// A distributed query computes a subquery once for each value of its parameters. Returns true if
  /// the last translation, that of `plan`, has one that depends on row order, and can itself rerun.
  bool repeats_subquery(const Plan* plan) const {
    return !pg_call([&] { return bms_is_subset(plan->extParam, constant_parameters_); }) &&
           std::ranges::any_of(translation_.translated_nodes,
                               [&](const Plan* node) { return repeated_nodes_.contains(node); });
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
    return !query.relation_indexes.empty() && has_all_with_readers() && !repeats_subquery(plan);
  } catch (const UnsupportedExpression& cause) {
    pg_call([&] {
      elog(DEBUG1, "cannot distribute plan node %d: %s:%u", plan->plan_node_id,
           cause.location.file_name(), cause.location.line());
    });
    return false;
  }

  /// See is_stopped_early for `max_cost`.
  void select_subtrees(Plan*& plan, Cost max_cost, bool needs_order, bool can_replace = true) {
    if (can_replace && !repeated_nodes_.contains(plan) && !is_stopped_early(*plan, max_cost) &&
        can_benefit(plan, max_row_count_) && try_translation(plan, needs_order)) {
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
    for (Plan*& child : children) {
      // A merge join moves backward in its inner input.
      select_subtrees(child, std::min(max_cost, plan->total_cost), needs_ordered_inputs(plan),
                      !IsA(plan, MergeJoin) || child != plan->righttree);
    }
    auto next_child = children.begin();
    pg_call([&] { visit_children(plan, [&](Plan*& child) { child = *next_child++; }); });
  }

  PlannedStmt& planned_;
  const double max_row_count_;
  StatementTranslation translation_;
  absl::flat_hash_set<const Plan*> distributed_nodes_;
  /// The nodes of the RepeatedSubtrees, and their constant_parameters.
  absl::flat_hash_set<const Plan*> repeated_nodes_;
  const Bitmapset* constant_parameters_ = nullptr;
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
  const int base_row_count = get_settings().distributed_query_rows;
  // As for a parallel plan, the statement must only read, and run to its end in one direction.
  if (base_row_count < 0 || (call.cursor_options & CURSOR_OPT_PARALLEL_OK) == 0 ||
      query->commandType != CMD_SELECT || query->hasModifyingCTE || !has_operators(query)) {
    return plan_query(query, /*is_distributed=*/false);
  }
  StatementSurvey survey;
  survey_statement(reinterpret_cast<Node*>(query), &survey);
  const double server_factor =
      std::max(static_cast<double>(survey.server_count) / kBaseServerCount, 1.0);
  const double max_row_count = base_row_count * server_factor;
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
  if (is_cheap_in_gateway(*local, max_row_count, server_factor)) return local;
  if (!is_distributed_first) distributed = plan_distributed(copy, plan_query, max_row_count);
  return distributed != nullptr ? distributed : local;
}

}  // namespace nyala
