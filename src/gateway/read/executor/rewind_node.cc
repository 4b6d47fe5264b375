#include "gateway/read/executor/rewind_node.h"

#include <algorithm>
#include <filesystem>

#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/executor/scan_node.h"
#include "gateway/read/planner/plan_tree.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <tcop/pquery.h>
#include <utils/tuplestore.h>
}

namespace nyala {
namespace {

/// A cursor without SCROLL may stream more rows than the gateway's disk can hold.
constexpr int kMaxCursorMebibytes = 256;

struct RewindState {
  CustomScanState base;
  /// 0 is unlimited.
  size_t max_size_bytes;
  size_t size_bytes;
  bool has_discarded_rows;
};

RewindState& get_state(void* node) { return *static_cast<RewindState*>(node); }

/// Returns how many bytes of rows a cursor can keep without the risk that writing them fails.
size_t get_retention_budget() {
  // Other cursors and sorts share the space, and a row in memory has overhead.
  constexpr size_t kFileSpaceDivisor = 16;
  constexpr size_t kWorkMemoryDivisor = 4;
  std::error_code error;
  size_t file_bytes = std::filesystem::space(DataDir, error).available;
  if (temp_file_limit >= 0)
    file_bytes = std::min(file_bytes, static_cast<size_t>(temp_file_limit) << 10);
  return std::max(file_bytes / kFileSpaceDivisor,
                  (static_cast<size_t>(work_mem) << 10) / kWorkMemoryDivisor);
}

void begin_rewind(CustomScanState* node, EState* statement, int flags) {
  const CustomScan* plan = castNode(CustomScan, node->ss.ps.plan);
  get_state(node).max_size_bytes = std::min(
      static_cast<size_t>(linitial_int(plan->custom_private)) << 20, get_retention_budget());
  outerPlanState(node) = ExecInitNode(outerPlan(plan), statement, flags | EXEC_FLAG_REWIND);
}

void require_retained_rows(const RewindState& state) {
  if (!state.has_discarded_rows) return;
  ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("cursor can only scan forward after %zu KiB of rows", state.max_size_bytes >> 10),
          errhint("Declare it with SCROLL option to enable backward scan."));
}

TupleTableSlot* execute_rewind(CustomScanState* node) {
  RewindState& state = get_state(node);
  MaterialState* input = castNode(MaterialState, outerPlanState(node));
  const bool is_forward = ScanDirectionIsForward(node->ss.ps.state->es_direction);
  if (!is_forward) require_retained_rows(state);
  const bool is_counted = state.max_size_bytes != 0 && is_forward &&
                          input->tuplestorestate != nullptr && !input->eof_underlying &&
                          tuplestore_ateof(input->tuplestorestate);
  if (is_counted && state.size_bytes > state.max_size_bytes) {
    // Without flags, Materialize only passes rows on.
    tuplestore_end(input->tuplestorestate);
    input->tuplestorestate = nullptr;
    input->eflags = 0;
    state.has_discarded_rows = true;
    // A commit in a procedure rewinds a scrollable portal, and has done so if it has a holdStore.
    if (ActivePortal != nullptr && ActivePortal->holdStore == nullptr &&
        ActivePortal->queryDesc != nullptr &&
        ActivePortal->queryDesc->estate == node->ss.ps.state) {
      ActivePortal->cursorOptions &= ~CURSOR_OPT_SCROLL;
    }
  }
  TupleTableSlot* row = ExecProcNode(&input->ss.ps);
  if (is_counted && !TupIsNull(row)) {
    state.size_bytes += ExecFetchSlotMinimalTuple(row, nullptr)->t_len;
  }
  return copy_row(row, node->ss.ps.ps_ResultTupleSlot);
}

void restart_rewind(CustomScanState* node) {
  require_retained_rows(get_state(node));
  // A child with changed parameters restarts when it is next called.
  if (outerPlanState(node)->chgParam == nullptr) ExecReScan(outerPlanState(node));
}

const CustomExecMethods kRewindExecutorMethods = {
    .CustomName = "NyalaRewind",
    .BeginCustomScan = begin_rewind,
    .ExecCustomScan = execute_rewind,
    .EndCustomScan = [](CustomScanState* node) { ExecEndNode(outerPlanState(node)); },
    .ReScanCustomScan = restart_rewind};

Plan* make_rewind_node(Plan* input, int max_mebibytes) {
  Material* material = makeNode(Material);
  material->plan = make_parent_node(input, kRewindMethods)->scan.plan;
  material->plan.type = T_Material;
  CustomScan* node = make_parent_node(&material->plan, kRewindMethods);
  node->flags = CUSTOMPATH_SUPPORT_BACKWARD_SCAN;
  node->custom_private = lappend_int(NIL, max_mebibytes);
  return &node->scan.plan;
}

bool is_row_scan(Plan* plan) { return is_custom_node(plan, kRowScanMethods); }

bool depends_on_row_order(const Plan* plan) {
  return IsA(plan, Limit) || IsA(plan, Unique) || IsA(plan, WindowAgg) || IsA(plan, Agg);
}

bool calls_volatile_function(Plan* plan, List* subplans);

bool has_volatile_subplan(Node* node, List* subplans) {
  if (node == nullptr) return false;
  return (IsA(node, SubPlan) &&
          calls_volatile_function(
              static_cast<Plan*>(list_nth(subplans, castNode(SubPlan, node)->plan_id - 1)),
              subplans)) ||
         expression_tree_walker(node, has_volatile_subplan, subplans);
}

/// Users expect each repetition of `ORDER BY random() LIMIT 1` to choose anew.
bool calls_volatile_function(Plan* plan, List* subplans) {
  return contains_node(plan, [&](Plan* node) {
    auto* expressions = reinterpret_cast<Node*>(list_expressions(node));
    return contain_volatile_functions(expressions) || has_volatile_subplan(expressions, subplans);
  });
}

/// What is known to change whenever a part of a plan is repeated.
struct RescanCause {
  const Bitmapset* parameters = nullptr;
  /// Otherwise at least one of `parameters` changes, so that none means no repetition.
  bool changes_all = false;

  bool always_affects(const Plan* plan) const {
    return changes_all ? bms_overlap(parameters, plan->extParam)
                       : bms_is_subset(parameters, plan->extParam);
  }
};

RescanCause find_child_cause(Plan* plan, const Plan* child, RescanCause cause) {
  if (child != plan->righttree) return cause;
  if (IsA(plan, RecursiveUnion)) {
    return {bms_make_singleton(castNode(RecursiveUnion, plan)->wtParam), true};
  }
  if (!IsA(plan, NestLoop)) return cause;
  Bitmapset* parameters = nullptr;
  foreach_node(NestLoopParam, parameter, castNode(NestLoop, plan)->nestParams) {
    parameters = bms_add_member(parameters, parameter->paramno);
  }
  if (parameters == nullptr && IsA(child, Material)) return {child->extParam};
  return {parameters, true};
}

/// `is_order_used` means that a repeated node above `plan` depends on the order of its rows.
Plan* retain_repeated_rows(Plan* plan, List* subplans, RescanCause cause,
                           bool is_order_used = false) {
  const bool needs_node = (depends_on_row_order(plan) || (is_order_used && is_row_scan(plan))) &&
                          !cause.always_affects(plan) && contains_node(plan, is_row_scan) &&
                          !calls_volatile_function(plan, subplans);
  if (needs_node) cause = {plan->extParam};
  is_order_used |= depends_on_row_order(plan) && (cause.changes_all || cause.parameters != nullptr);
  visit_children(plan, [&](Plan*& child) {
    child =
        retain_repeated_rows(child, subplans, find_child_cause(plan, child, cause), is_order_used);
  });
  return needs_node ? make_rewind_node(plan, 0) : plan;
}

/// True if only its NyalaScans keep `plan` from running backward.
bool needs_backward_row_scan(Plan* plan) {
  const auto toggle_scan_support = [](Plan* node) {
    if (is_row_scan(node)) castNode(CustomScan, node)->flags ^= CUSTOMPATH_SUPPORT_BACKWARD_SCAN;
  };
  if (ExecSupportsBackwardScan(plan)) return false;
  visit_nodes(plan, toggle_scan_support);
  const bool is_supported = ExecSupportsBackwardScan(plan);
  visit_nodes(plan, toggle_scan_support);
  return is_supported;
}

}  // namespace

const CustomScanMethods kRewindMethods = {
    .CustomName = "NyalaRewind",
    .CreateCustomScanState = create_scan_state<RewindState, kRewindExecutorMethods>};

void add_rewind_nodes(PlannedStmt* statement, int cursor_options) {
  statement->planTree = retain_repeated_rows(statement->planTree, statement->subplans, {});
  for (int index = 0; index < list_length(statement->subplans); ++index) {
    auto* plan = static_cast<Plan*>(list_nth(statement->subplans, index));
    if (plan == nullptr) continue;
    lfirst(list_nth_cell(statement->subplans, index)) =
        retain_repeated_rows(plan, statement->subplans, {plan->extParam});
  }
  // Only declared cursors have CURSOR_OPT_FAST_PLAN.
  const bool is_default_cursor =
      (cursor_options & (CURSOR_OPT_FAST_PLAN | CURSOR_OPT_SCROLL | CURSOR_OPT_NO_SCROLL)) ==
      CURSOR_OPT_FAST_PLAN;
  if (is_default_cursor && statement->rowMarks == NIL &&
      needs_backward_row_scan(statement->planTree)) {
    // The commit rewinds a holdable cursor, and stores all of its rows in any case.
    const bool is_holdable = (cursor_options & CURSOR_OPT_HOLD) != 0;
    statement->planTree =
        make_rewind_node(statement->planTree, is_holdable ? 0 : kMaxCursorMebibytes);
  }
}

}  // namespace nyala
