// An executor cannot be used or ended after an error. So each plan has its own, with a resource
// owner that can be released as if by an abort.
#include "gateway/read/speculation_node.h"

#include <utility>

#include "gateway/error_bridge.h"
#include "gateway/read/recoverable_call.h"
#include "gateway/read/scan_node.h"
#include "gateway/transaction/snapshot.h"

extern "C" {
#include <commands/explain_format.h>
#include <optimizer/optimizer.h>
#include <utils/resowner.h>
#include <utils/tuplestore.h>
}

namespace nyala {
namespace {

constexpr int64 kMaxBufferedRowCount = 1'000'000;

/// The members of custom_private.
enum PrivateIndex : uint8_t { kSpeculativePlan, kFallbackPlan, kIsAggregation };

struct SpeculationState {
  CustomScanState base;
  int executor_flags;
  /// The executor of the speculative plan, and after its failure that of the fallback.
  QueryDesc* query;
  ResourceOwner resources;
  /// Null until the speculative plan has run, and after its failure.
  Tuplestorestate* rows;
  TupleTableSlot* row_slot;
  bool has_failed;
};

SpeculationState& get_state(void* node) { return *static_cast<SpeculationState*>(node); }

void* get_private(const Plan* plan, PrivateIndex index) {
  return list_nth(reinterpret_cast<const CustomScan*>(plan)->custom_private, index);
}

/// After an error, the abort restores CurrentResourceOwner.
void run_with_resources(SpeculationState& state, absl::FunctionRef<void()> function) {
  const ResourceOwner caller_resources = std::exchange(CurrentResourceOwner, state.resources);
  function();
  CurrentResourceOwner = caller_resources;
}

void release_resources(ResourceOwner resources, bool is_successful) {
  for (const ResourceReleasePhase phase :
       {RESOURCE_RELEASE_BEFORE_LOCKS, RESOURCE_RELEASE_LOCKS, RESOURCE_RELEASE_AFTER_LOCKS}) {
    ResourceOwnerRelease(resources, phase, is_successful, /*isTopLevel=*/false);
  }
  ResourceOwnerDelete(resources);
}

void start_plan(SpeculationState& state, PrivateIndex index, ResourceOwner parent_resources) {
  EState* statement = state.base.ss.ps.state;
  state.resources = ResourceOwnerCreate(parent_resources, "NyalaSpeculation");
  run_with_resources(state, [&] {
    state.query = CreateQueryDesc(
        static_cast<PlannedStmt*>(get_private(state.base.ss.ps.plan, index)),
        statement->es_sourceText, statement->es_snapshot, nullptr, None_Receiver,
        statement->es_param_list_info, statement->es_queryEnv, statement->es_instrument);
    start_child_executor(statement, state.query, state.executor_flags);
  });
}

TupleTableSlot* fetch_plan_row(SpeculationState& state) {
  TupleTableSlot* row = nullptr;
  const MemoryContext caller_context = MemoryContextSwitchTo(state.query->estate->es_query_cxt);
  run_with_resources(state, [&] { row = ExecProcNode(state.query->planstate); });
  MemoryContextSwitchTo(caller_context);
  return row;
}

void run_speculative_plan(SpeculationState& state) {
  const bool is_aggregation = boolVal(get_private(state.base.ss.ps.plan, kIsAggregation));
  state.rows = tuplestore_begin_heap(false, false, work_mem);
  bool is_complete = false;
  const auto buffer_rows = [&] {
    while (is_aggregation || tuplestore_tuple_count(state.rows) <= kMaxBufferedRowCount) {
      TupleTableSlot* row = fetch_plan_row(state);
      is_complete = TupIsNull(row);
      if (is_complete) return;
      tuplestore_puttupleslot(state.rows, row);
    }
  };
  if (cpp_call([&] { return try_in_subtransaction(buffer_rows); }) && is_complete) return;
  state.has_failed = true;
  outerPlanState(&state) = nullptr;
  tuplestore_end(std::exchange(state.rows, nullptr));
  const ResourceOwner parent_resources = ResourceOwnerGetParent(state.resources);
  release_resources(state.resources, /*is_successful=*/false);
  MemoryContextDelete(state.query->estate->es_query_cxt);
  start_plan(state, kFallbackPlan, parent_resources);
}

void begin_speculation(CustomScanState* node, EState* statement, int flags) {
  SpeculationState& state = get_state(node);
  state.executor_flags = flags | EXEC_FLAG_SKIP_TRIGGERS;
  state.row_slot =
      ExecInitExtraTupleSlot(statement, ExecGetResultType(&node->ss.ps), &TTSOpsMinimalTuple);
  node->ss.ps.resultopsfixed = false;
  start_plan(state, kSpeculativePlan, CurrentResourceOwner);
  // For EXPLAIN.
  outerPlanState(node) = state.query->planstate;
}

TupleTableSlot* execute_speculation(CustomScanState* node) {
  SpeculationState& state = get_state(node);
  if (!state.has_failed && state.rows == nullptr) run_speculative_plan(state);
  if (state.has_failed) return fetch_plan_row(state);
  tuplestore_gettupleslot(state.rows, true, false, state.row_slot);
  return state.row_slot;
}

void end_speculation(CustomScanState* node) {
  SpeculationState& state = get_state(node);
  run_with_resources(state, [&] {
    if ((state.executor_flags & EXEC_FLAG_EXPLAIN_ONLY) == 0) standard_ExecutorFinish(state.query);
    standard_ExecutorEnd(state.query);
    FreeQueryDesc(state.query);
  });
  release_resources(state.resources, /*is_successful=*/true);
  if (state.rows != nullptr) tuplestore_end(state.rows);
}

void restart_speculation(CustomScanState* node) {
  SpeculationState& state = get_state(node);
  if (state.rows != nullptr) tuplestore_rescan(state.rows);
  if (state.has_failed) run_with_resources(state, [&] { ExecutorRewind(state.query); });
}

void explain_speculation(CustomScanState* node, List* /*ancestors*/, ExplainState* output) {
  if (get_state(node).has_failed) ExplainPropertyInteger("Fallbacks", nullptr, 1, output);
}

const CustomExecMethods kSpeculationExecutorMethods = {.CustomName = "NyalaSpeculation",
                                                       .BeginCustomScan = begin_speculation,
                                                       .ExecCustomScan = execute_speculation,
                                                       .EndCustomScan = end_speculation,
                                                       .ReScanCustomScan = restart_speculation,
                                                       .ExplainCustomScan = explain_speculation};

/// A recursive query may have no end.
bool has_effect_or_recursion(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker(node, has_effect_or_recursion, nullptr);
  Query* query = castNode(Query, node);
  return query->hasModifyingCTE || query->rowMarks != NIL || query->hasRecursive ||
         query_tree_walker(query, has_effect_or_recursion, nullptr, 0);
}

}  // namespace

const CustomScanMethods kSpeculationMethods = {
    .CustomName = "NyalaSpeculation",
    .CreateCustomScanState = create_scan_state<SpeculationState, kSpeculationExecutorMethods>};

bool allows_speculation(Query* statement) {
  auto* node = reinterpret_cast<Node*>(statement);
  return !contain_volatile_functions(node) && !has_effect_or_recursion(node, nullptr);
}

PlannedStmt* add_speculation_node(PlannedStmt* speculative, PlannedStmt* fallback,
                                  bool is_aggregation) {
  PlannedStmt* planned = castNode(PlannedStmt, copyObjectImpl(speculative));
  CustomScan* node = makeNode(CustomScan);
  node->methods = &kSpeculationMethods;
  node->custom_private =
      lappend(lappend(lappend(NIL, speculative), fallback), makeBoolean(is_aggregation));
  Plan& root = node->scan.plan;
  root.lefttree = std::exchange(planned->planTree, &root);
  copy_plan_estimates(*root.lefttree, root);
  foreach_node(TargetEntry, entry, root.lefttree->targetlist) {
    TargetEntry* output = flatCopyTargetEntry(entry);
    output->expr = reinterpret_cast<Expr*>(makeVarFromTargetEntry(OUTER_VAR, entry));
    root.targetlist = lappend(root.targetlist, output);
  }
  planned->relationOids = list_concat(planned->relationOids, fallback->relationOids);
  planned->invalItems = list_concat(planned->invalItems, fallback->invalItems);
  planned->dependsOnRole |= fallback->dependsOnRole;
  planned->transientPlan |= fallback->transientPlan;
  planned->parallelModeNeeded = false;
  return planned;
}

PlannedStmt* remove_speculation(PlannedStmt* planned) {
  const Plan* root = planned->planTree;
  if (!IsA(root, CustomScan) ||
      castNode(CustomScan, planned->planTree)->methods != &kSpeculationMethods) {
    return planned;
  }
  return static_cast<PlannedStmt*>(get_private(root, kFallbackPlan));
}

}  // namespace nyala
