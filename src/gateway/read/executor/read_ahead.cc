#include "gateway/read/executor/read_ahead.h"

#include <algorithm>

#include "gateway/context/statement_context.h"
#include "gateway/postgres/default_arguments.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/buffered_row_source.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/executor/scan_node.h"
#include "gateway/read/planner/plan_tree.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <utils/datum.h>
}

namespace nyala {
namespace {

/// The buffer starts small, because a limit may need few rows.
constexpr size_t kInitialRowCount = 256;
constexpr size_t kGrowthFactor = 16;
constexpr size_t kMaxBufferBytes = 16 << 20;

struct ReadAheadState {
  CustomScanState base;
  /// Holds `values` and what they point to.
  MemoryContext buffer_memory;
  /// The columns of the first row, then those of the second, and so on.
  NullableDatum* values;
  size_t row_count;
  size_t next_row;
  size_t max_row_count;
  bool is_input_finished;
  bool reads_recursion;

  int get_column_count() const { return list_length(base.ss.ps.plan->targetlist); }
};

ReadAheadState& get_state(void* node) { return *static_cast<ReadAheadState*>(node); }

void clear_buffer(ReadAheadState& state) {
  state.row_count = state.next_row = 0;
  state.max_row_count = kInitialRowCount;
  state.is_input_finished = false;
}

bool reads_recursive_query(const PlannedStmt* statement, Plan* plan) {
  Bitmapset* plan_ids = nullptr;
  const auto is_recursion = [&](Plan* node) {
    if (IsA(node, CteScan)) plan_ids = bms_add_member(plan_ids, castNode(CteScan, node)->ctePlanId);
    return IsA(node, RecursiveUnion);
  };
  if (contains_node(plan, is_recursion)) return true;
  // A subplan follows those that it uses.
  for (int id = -1; (id = bms_prev_member(plan_ids, id)) >= 0;) {
    if (contains_node(static_cast<Plan*>(list_nth(statement->subplans, id - 1)), is_recursion))
      return true;
  }
  return false;
}

void begin_read_ahead(CustomScanState* node, EState* statement, int flags) {
  ReadAheadState& state = get_state(node);
  outerPlanState(node) = ExecInitNode(outerPlan(node->ss.ps.plan), statement, flags);
  state.buffer_memory =
      AllocSetContextCreate(statement->es_query_cxt, "NyalaReadAhead", ALLOCSET_DEFAULT_SIZES);
  state.reads_recursion =
      reads_recursive_query(statement->es_plannedstmt, outerPlan(node->ss.ps.plan));
  clear_buffer(state);
  cpp_call([&] {
    create_in_context<BufferedRowSource>(
        statement->es_query_cxt, statement, castNode(CustomScan, node->ss.ps.plan)->custom_private,
        [&state] { return state.row_count - state.next_row; },
        [&state](size_t row, AttrNumber attribute) {
          return state.values[(state.next_row + row) * state.get_column_count() + attribute - 1];
        });
  });
}

void fill_buffer(ReadAheadState& state) {
  const size_t column_count = state.get_column_count();
  // The planner does not know the caller's row limit, which may be all that ends the recursion.
  if (state.reads_recursion && get_statement_context().snapshot_scope.is_incremental)
    state.max_row_count = 1;
  const size_t max_row_count =
      std::min(state.max_row_count, kMaxBufferBytes / (column_count * sizeof(NullableDatum)));
  state.max_row_count = std::min(state.max_row_count * kGrowthFactor, kMaxReadAheadRowCount);
  state.row_count = state.next_row = 0;
  MemoryContextReset(state.buffer_memory);
  state.values = static_cast<NullableDatum*>(MemoryContextAlloc(
      state.buffer_memory, max_row_count * column_count * sizeof(NullableDatum)));
  while (state.row_count < max_row_count &&
         MemoryContextMemAllocated(state.buffer_memory, false) < 2 * kMaxBufferBytes) {
    TupleTableSlot* row = ExecProcNode(outerPlanState(&state));
    state.is_input_finished = TupIsNull(row);
    if (state.is_input_finished) return;
    slot_getallattrs(row);
    NullableDatum* values = state.values + state.row_count++ * column_count;
    const MemoryContext caller_context = MemoryContextSwitchTo(state.buffer_memory);
    for (size_t column = 0; column < column_count; ++column) {
      const CompactAttribute* type =
          TupleDescCompactAttr(row->tts_tupleDescriptor, static_cast<int>(column));
      values[column] = {row->tts_values[column], row->tts_isnull[column]};
      if (type->attbyval || values[column].isnull) continue;
      values[column].value = datumCopy(values[column].value, false, type->attlen);
    }
    MemoryContextSwitchTo(caller_context);
  }
}

TupleTableSlot* execute_read_ahead(CustomScanState* node) {
  ReadAheadState& state = get_state(node);
  TupleTableSlot* slot = ExecClearTuple(node->ss.ps.ps_ResultTupleSlot);
  if (state.next_row == state.row_count && !state.is_input_finished) fill_buffer(state);
  if (state.next_row == state.row_count) return slot;
  const size_t column_count = state.get_column_count();
  const NullableDatum* values = state.values + state.next_row++ * column_count;
  for (size_t column = 0; column < column_count; ++column) {
    slot->tts_values[column] = values[column].value;
    slot->tts_isnull[column] = values[column].isnull;
  }
  return ExecStoreVirtualTuple(slot);
}

void restart_read_ahead(CustomScanState* node) {
  clear_buffer(get_state(node));
  // A child with changed parameters restarts when it is next called.
  if (outerPlanState(node)->chgParam == nullptr) ExecReScan(outerPlanState(node));
}

const CustomExecMethods kReadAheadExecutorMethods = {
    .CustomName = "NyalaReadAhead",
    .BeginCustomScan = begin_read_ahead,
    .ExecCustomScan = execute_read_ahead,
    .EndCustomScan = [](CustomScanState* node) { ExecEndNode(outerPlanState(node)); },
    .ReScanCustomScan = restart_read_ahead};

/// Returns the NestLoopParams that `plan` sets from the rows of its outer input.
List* list_outer_parameters(Plan* plan) {
  // Other nodes may read their input backward, or tell it their limit.
  if (!IsA(plan, NestLoop) && !IsA(plan, HashJoin) && !IsA(plan, Agg)) return NIL;
  List* parameters = list_subquery_parameters(*plan, OUTER_VAR);
  return IsA(plan, NestLoop) ? list_concat(parameters, castNode(NestLoop, plan)->nestParams)
                             : parameters;
}

bool has_volatile_subquery(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) return may_call_volatile_function(node);
  return expression_tree_walker(node, has_volatile_subquery, nullptr);
}

/// True if a limit, window, subquery or join may need only the first rows of a recursive query.
bool can_stop_recursion(const PlannedStmt* statement, const List* plans) {
  Bitmapset* cte_plan_ids = nullptr;
  const auto can_stop_input = [&](Plan* node) {
    if (IsA(node, CteScan))
      cte_plan_ids = bms_add_member(cte_plan_ids, castNode(CteScan, node)->ctePlanId);
    if (IsA(node, WindowAgg)) return castNode(WindowAgg, node)->runCondition != NIL;
    if (!IsA(node, NestLoop)) return IsA(node, Limit);
    const Join& join = castNode(NestLoop, node)->join;
    return (join.inner_unique || join.jointype == JOIN_SEMI || join.jointype == JOIN_ANTI) &&
           reads_recursive_query(statement, node->righttree);
  };
  foreach_ptr(Plan, plan, plans) {
    if (contains_node(plan, can_stop_input)) return true;
  }
  foreach_ptr(Plan, plan, statement->subplans) {
    if (!bms_is_member(foreach_current_index(plan) + 1, cte_plan_ids) &&
        reads_recursive_query(statement, plan)) {
      return true;
    }
  }
  return false;
}

}  // namespace

const CustomScanMethods kReadAheadMethods = {
    .CustomName = "NyalaReadAhead",
    .CreateCustomScanState = create_scan_state<ReadAheadState, kReadAheadExecutorMethods>};

bool can_read_ahead(const Query* query) {
  // The outputs of the statement are computed above all of its joins, but not above those of their
  // subqueries.
  Query inputs = *query;
  inputs.targetList = NIL;
  return query->commandType == CMD_SELECT && query->rowMarks == NIL &&
         !may_call_volatile_function(&inputs) &&
         !has_volatile_subquery(reinterpret_cast<Node*>(query->targetList), nullptr);
}

void add_read_ahead_nodes(PlannedStmt* statement, bool is_cursor) {
  if (statement->paramExecTypes == NIL || statement->rowMarks != NIL) return;
  List* const plans = lcons(statement->planTree, list_copy(statement->subplans));
  Bitmapset* scan_parameters = nullptr;
  const auto collect_parameters = [&](Plan* plan) {
    if (!is_custom_node(plan, kRowScanMethods) && !is_custom_node(plan, kAggregateScanMethods)) {
      return;
    }
    scan_parameters = bms_add_members(scan_parameters, plan->extParam);
  };
  const auto add_node = [&](Plan* plan) {
    List* parameters = list_outer_parameters(plan);
    if (!sets_parameter(parameters, scan_parameters)) return;
    // An early stop may be all that ends the recursion before it overflows.
    if (reads_recursive_query(statement, plan->lefttree) &&
        (is_cursor || can_stop_recursion(statement, plans))) {
      return;
    }
    CustomScan* node = make_parent_node(plan->lefttree, kReadAheadMethods);
    node->custom_private = parameters;
    plan->lefttree = &node->scan.plan;
  };
  foreach_ptr(Plan, plan, plans) visit_nodes(plan, collect_parameters);
  foreach_ptr(Plan, plan, plans) visit_nodes(plan, add_node);
}

}  // namespace nyala
