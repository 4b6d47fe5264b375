// The executor plumbing that the custom scan nodes share. Requires PostgreSQL mode.
#pragma once

#include <algorithm>

#include "gateway/postgres.h"

namespace nyala {

/// Makes the node's per-tuple memory current until the end of the scope. For C++ mode.
class TupleMemoryScope {
 public:
  explicit TupleMemoryScope(const CustomScanState& node)
      : previous_(MemoryContextSwitchTo(node.ss.ps.ps_ExprContext->ecxt_per_tuple_memory)) {}
  ~TupleMemoryScope() { MemoryContextSwitchTo(previous_); }

 private:
  MemoryContext previous_;
};

/// The CreateCustomScanState callback for a State that begins with a CustomScanState.
template <class State, const CustomExecMethods& kMethods>
Node* create_scan_state(CustomScan* /*plan*/) {
  Node* node = newNode(sizeof(State), T_CustomScanState);
  castNode(CustomScanState, node)->methods = &kMethods;
  return node;
}

/// The recheck callback of ExecScan. A row of a snapshot cannot have changed.
inline bool accept_rechecked_row(ScanState* /*node*/, TupleTableSlot* /*slot*/) { return true; }

/// Makes the virtual slot `destination` refer to the values of `source`, which may be empty.
inline TupleTableSlot* copy_row(TupleTableSlot* source, TupleTableSlot* destination) {
  ExecClearTuple(destination);
  if (TupIsNull(source)) return destination;
  slot_getallattrs(source);
  const int column_count = destination->tts_tupleDescriptor->natts;
  std::copy_n(source->tts_values, column_count, destination->tts_values);
  std::copy_n(source->tts_isnull, column_count, destination->tts_isnull);
  return ExecStoreVirtualTuple(destination);
}

/// Initializes `plan` and appends it to the node's children. `flags` are the node's own.
inline PlanState* initialize_child(CustomScanState& node, void* plan, int flags) {
  const int child_flags = flags & ~(EXEC_FLAG_REWIND | EXEC_FLAG_BACKWARD | EXEC_FLAG_MARK);
  PlanState* child = ExecInitNode(static_cast<Plan*>(plan), node.ss.ps.state, child_flags);
  node.custom_ps = lappend(node.custom_ps, child);
  return child;
}

inline void restart_children(CustomScanState& node) {
  foreach_ptr(PlanState, child, node.custom_ps) {
    if (node.ss.ps.chgParam != nullptr) UpdateChangedParamSet(child, node.ss.ps.chgParam);
    // A child with changed parameters restarts when it is next called.
    if (child->chgParam == nullptr) ExecReScan(child);
  }
}

inline void end_children(CustomScanState* node) {
  foreach_ptr(PlanState, child, node->custom_ps) ExecEndNode(child);
}

}  // namespace nyala
