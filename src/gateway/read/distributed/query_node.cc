#include "gateway/read/distributed/query_node.h"

#include "gateway/context/settings.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/plan_estimates.h"
#include "gateway/read/distributed/query_execution.h"
#include "gateway/read/distributed/query_explanation.h"
#include "gateway/read/executor/scan_node.h"
#include "gateway/read/planner/plan_tree.h"

namespace nyala {
namespace {

enum class RowSource : uint8_t { kUndecided, kQuery, kFallback };

struct QueryState {
  CustomScanState base;
  /// Null for EXPLAIN without ANALYZE.
  QueryExecution* execution;
  RowSource source;
  bool has_used_fallback;
};

QueryState& get_state(void* node) { return *static_cast<QueryState*>(node); }

void begin_query(CustomScanState* node, EState* statement, int flags) {
  outerPlanState(node) = ExecInitNode(outerPlan(node->ss.ps.plan), statement, flags);
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;
  get_state(node).execution = cpp_call(
      [&] { return create_in_context<QueryExecution>(statement->es_query_cxt, node->ss.ps); });
}

/// Requires that the subtree of `node` can be translated.
bool is_worth_nesting(PlanState& node, Cost max_cost) {
  constexpr double kMinReductionFactor = 2;
  Plan* const plan = node.plan;
  const double min_row_count = get_settings().distributed_query_rows;
  // The parent's expressions are compiled for the type of the slot. A subtree without external
  // parameters shares no WITH query with other nodes.
  return plan->extParam == nullptr && ExecGetResultSlotOps(&node, nullptr) == &TTSOpsVirtual &&
         !is_stopped_early(*plan, max_cost) &&
         estimate_received_rows(plan) >=
             std::max(min_row_count, kMinReductionFactor * plan->plan_rows) &&
         cpp_call([&] { return can_benefit(plan, min_row_count); });
}

/// Returns a NyalaQuery whose fallback is `subtree`, which is initialized and has never run.
PlanState* nest_query(PlanState& subtree, bool needs_order) {
  Plan* const plan = make_query_node(subtree.plan, needs_order);
  // This prevents a second initialization.
  outerPlan(plan) = nullptr;
  PlanState* const node = ExecInitNode(plan, subtree.state, 0);
  outerPlan(plan) = subtree.plan;
  outerPlanState(node) = &subtree;
  return node;
}

/// Puts NyalaQuery nodes below `parent`. The statement's plan, which may be cached, does not
/// change.
void nest_queries(PlanState& parent, Cost max_cost) {
  check_stack_depth();
  max_cost = std::min(max_cost, parent.plan->total_cost);
  const auto visit_child = [&](PlanState*& child) {
    if (child == nullptr) return;
    // A merge join moves backward in its inner input.
    if (!IsA(&parent, MergeJoinState) && is_worth_nesting(*child, max_cost)) {
      child = nest_query(*child, needs_ordered_inputs(parent.plan));
    } else {
      nest_queries(*child, max_cost);
    }
  };
  visit_child(parent.lefttree);
  visit_child(parent.righttree);
  if (IsA(&parent, SubqueryScanState)) visit_child(castNode(SubqueryScanState, &parent)->subplan);
  if (IsA(&parent, AppendState)) {
    const AppendState& append = *castNode(AppendState, &parent);
    for (int index = 0; index < append.as_nplans; ++index) visit_child(append.appendplans[index]);
  }
}

void prepare_fallback(QueryState& state) {
  if (std::exchange(state.has_used_fallback, true) || state.execution->has_exchange_failure())
    return;
  PlanState& fallback = *outerPlanState(&state);
  const MemoryContext caller = MemoryContextSwitchTo(fallback.state->es_query_cxt);
  nest_queries(fallback, fallback.plan->total_cost);
  MemoryContextSwitchTo(caller);
}

TupleTableSlot* execute_query(CustomScanState* node) {
  QueryState& state = get_state(node);
  if (state.source == RowSource::kUndecided) {
    const bool needs_order = linitial_int(castNode(CustomScan, node->ss.ps.plan)->custom_private);
    const bool has_result = cpp_call([&] { return state.execution->run_plan(needs_order); });
    state.source = has_result ? RowSource::kQuery : RowSource::kFallback;
    if (!has_result) prepare_fallback(state);
  }
  if (state.source == RowSource::kQuery) return state.execution->get_result().fetch_row();
  return copy_row(ExecProcNode(outerPlanState(node)), node->ss.ps.ps_ResultTupleSlot);
}

void restart_query(CustomScanState* node) {
  QueryState& state = get_state(node);
  if (node->ss.ps.chgParam != nullptr) state.source = RowSource::kUndecided;
  if (state.source == RowSource::kQuery) return state.execution->get_result().rewind_rows();
  // A child with changed parameters restarts when it is next called.
  if (state.source == RowSource::kFallback && outerPlanState(node)->chgParam == nullptr) {
    ExecReScan(outerPlanState(node));
  }
}

void explain_query(CustomScanState* node, List* /*ancestors*/, ExplainState* output) {
  if (const QueryExecution* execution = get_state(node).execution) {
    explain_query_runs(execution->get_report(), output);
  }
}

const CustomExecMethods kQueryExecutorMethods = {
    .CustomName = "NyalaQuery",
    .BeginCustomScan = begin_query,
    .ExecCustomScan = execute_query,
    .EndCustomScan = [](CustomScanState* node) { ExecEndNode(outerPlanState(node)); },
    .ReScanCustomScan = restart_query,
    .ExplainCustomScan = explain_query};

}  // namespace

const CustomScanMethods kQueryMethods = {
    .CustomName = "NyalaQuery",
    .CreateCustomScanState = create_scan_state<QueryState, kQueryExecutorMethods>};

Plan* make_query_node(Plan* subtree, bool needs_order) {
  CustomScan* node = make_parent_node(subtree, kQueryMethods);
  node->custom_private = lappend_int(NIL, needs_order);
  return &node->scan.plan;
}

}  // namespace nyala
