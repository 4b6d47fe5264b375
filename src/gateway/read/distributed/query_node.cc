#include "gateway/read/distributed/query_node.h"

#include "gateway/postgres/error_bridge.h"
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
};

QueryState& get_state(void* node) { return *static_cast<QueryState*>(node); }

void begin_query(CustomScanState* node, EState* statement, int flags) {
  outerPlanState(node) = ExecInitNode(outerPlan(node->ss.ps.plan), statement, flags);
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;
  get_state(node).execution = cpp_call(
      [&] { return create_in_context<QueryExecution>(statement->es_query_cxt, node->ss.ps); });
}

TupleTableSlot* execute_query(CustomScanState* node) {
  QueryState& state = get_state(node);
  if (state.source == RowSource::kUndecided) {
    const bool needs_order = linitial_int(castNode(CustomScan, node->ss.ps.plan)->custom_private);
    const bool has_result = cpp_call([&] { return state.execution->run_plan(needs_order); });
    state.source = has_result ? RowSource::kQuery : RowSource::kFallback;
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
