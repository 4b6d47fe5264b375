#include "gateway/write/executor/write_node.h"

#include <array>

#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/executor/write_executor.h"
#include "gateway/write/pipeline/pipelined_writes.h"

extern "C" {
#include <commands/explain_format.h>
}

namespace nyala {
namespace {

constexpr char kNodeName[] = "NyalaWrite";

struct WriteState {
  CustomScanState node;
  WritePlan plan;
  bool has_run;
  /// Null without RETURNING.
  Tuplestorestate* results;
  TupleTableSlot* stored_result;
};

WriteState& get_write_state(CustomScanState* node) { return *reinterpret_cast<WriteState*>(node); }

bool is_in_with_clause(const PlanState& node) {
  return node.plan != node.state->es_plannedstmt->planTree;
}

void begin_node(CustomScanState* node, EState* executor, int flags) {
  WriteState& state = get_write_state(node);
  state.plan = decode_write_plan(castNode(CustomScan, node->ss.ps.plan)->custom_private);
  outerPlanState(node) = ExecInitNode(outerPlan(node->ss.ps.plan), executor, flags);
  if (is_in_with_clause(node->ss.ps))
    executor->es_auxmodifytables = lcons(node, executor->es_auxmodifytables);
  if (state.plan.returning == NIL) return;
  state.results = tuplestore_begin_heap(false, false, work_mem);
  state.stored_result =
      ExecInitExtraTupleSlot(executor, ExecGetResultType(&node->ss.ps), &TTSOpsMinimalTuple);
}

void run_statement(WriteState& state) {
  PlanState& node = state.node.ss.ps;
  const OpenRelation relation(state.plan.relation_id, NoLock);
  const bool is_immediate = get_transaction().get_single_write() == node.state->es_plannedstmt;
  WriteExecutor executor(state.plan, relation.get_relation(), node.state, is_immediate);
  if (state.results != nullptr) executor.set_returning_output(&node, state.results);
  while (true) {
    TupleTableSlot* source_slot = pg_call([&] { return ExecProcNode(outerPlanState(&node)); });
    if (TupIsNull(source_slot)) break;
    executor.write_row(source_slot);
  }
  const uint64_t row_count = executor.finish_statement(
      /*can_defer=*/!is_immediate && can_defer_statement(node.state->es_plannedstmt));
  if (!is_in_with_clause(node)) node.state->es_processed = row_count;
}

void run_once(WriteState& state) {
  if (std::exchange(state.has_run, true)) return;
  check_stack_depth();
  EState* const executor = state.node.ss.ps.state;
  // No write of a statement then begins while another holds rows that are not buffered.
  foreach_int(index, state.plan.input_writes) {
    run_once(*static_cast<WriteState*>(list_nth(executor->es_subplanstates, index)));
  }
  const MemoryContext caller_memory = MemoryContextSwitchTo(executor->es_query_cxt);
  cpp_call([&] { run_statement(state); });
  MemoryContextSwitchTo(caller_memory);
}

TupleTableSlot* execute_node(CustomScanState* node) {
  WriteState& state = get_write_state(node);
  run_once(state);
  if (state.results == nullptr) return nullptr;
  tuplestore_gettupleslot(state.results, true, false, state.stored_result);
  return state.stored_result;
}

void end_node(CustomScanState* node) {
  if (get_write_state(node).results != nullptr) tuplestore_end(get_write_state(node).results);
  ExecEndNode(outerPlanState(node));
}

void explain_node(CustomScanState* node, List*, ExplainState* explain) {
  constexpr std::array kCommandNames = {"Insert", "Insert or Skip", "Upsert",
                                        "Update", "Delete",         "Merge"};
  const WritePlan& plan = get_write_state(node).plan;
  ExplainPropertyText("Table", get_rel_name(plan.relation_id), explain);
  ExplainPropertyText("Operation", kCommandNames[std::to_underlying(plan.command)], explain);
  ExplainPropertyText("Method", plan.is_blind ? "Blind Write" : "Compare and Set", explain);
  if (plan.can_return_at_commit)
    ExplainPropertyText("Autocommit Method", "Return at Commit", explain);
}

const CustomExecMethods kExecutionMethods = {.CustomName = kNodeName,
                                             .BeginCustomScan = begin_node,
                                             .ExecCustomScan = execute_node,
                                             .EndCustomScan = end_node,
                                             .ExplainCustomScan = explain_node};

Node* create_state(CustomScan*) {
  Node* node = newNode(sizeof(WriteState), T_CustomScanState);
  castNode(CustomScanState, node)->methods = &kExecutionMethods;
  return node;
}

const CustomScanMethods kPlanMethods = {.CustomName = kNodeName,
                                        .CreateCustomScanState = create_state};

}  // namespace

bool is_write_node(const Plan* plan) {
  return IsA(plan, CustomScan) &&
         reinterpret_cast<const CustomScan*>(plan)->methods == &kPlanMethods;
}

bool is_deferrable_write(const Plan* plan) {
  return is_write_node(plan) &&
         decode_write_plan(reinterpret_cast<const CustomScan*>(plan)->custom_private).is_deferrable;
}

// PostgreSQL never resumes a plan that has writes in WITH.
void complete_with_writes(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  run_next(call);
  EState* const executor = call.query->estate;
  const MemoryContext caller_memory = MemoryContextSwitchTo(executor->es_query_cxt);
  const List* writes = std::exchange(executor->es_auxmodifytables, NIL);
  foreach_ptr(PlanState, write, writes) {
    for (const TupleTableSlot* row = ExecProcNode(write); !TupIsNull(row);)
      row = ExecProcNode(write);
  }
  MemoryContextSwitchTo(caller_memory);
}

Plan* make_write_node(const WritePlan& plan, Plan* source) {
  CustomScan* node = makeNode(CustomScan);
  node->methods = &kPlanMethods;
  node->custom_private = encode_write_plan(plan);
  Plan& base = node->scan.plan;
  base.lefttree = source;
  base.startup_cost = base.total_cost = source->total_cost;
  // The target list only describes the results, which the node computes itself.
  base.targetlist = describe_result_columns(plan);
  return &base;
}

}  // namespace nyala
