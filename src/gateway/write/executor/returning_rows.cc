#include "gateway/write/executor/returning_rows.h"

#include "gateway/write/executor/source_row.h"

namespace nyala {

void ReturningRows::initialize_projection(List* returning, Relation relation, PlanState* node,
                                          Tuplestorestate* output) {
  projection_ = ExecBuildProjectionInfo(returning, GetPerTupleExprContext(node->state),
                                        node->ps_ResultTupleSlot, node, RelationGetDescr(relation));
  null_row_ = create_row_slot(relation, node->state);
  output_ = output;
}

void ReturningRows::add_row(TupleTableSlot* old_row, TupleTableSlot* new_row) {
  if (projection_ == nullptr) return;
  ExprContext* context = projection_->pi_exprContext;
  context->ecxt_scantuple = new_row != nullptr ? new_row : old_row;
  context->ecxt_oldtuple = old_row != nullptr ? old_row : null_row_;
  context->ecxt_newtuple = new_row != nullptr ? new_row : null_row_;
  uint8& flags = projection_->pi_state.flags;
  flags &= ~(EEO_FLAG_OLD_IS_NULL | EEO_FLAG_NEW_IS_NULL);
  if (old_row == nullptr) flags |= EEO_FLAG_OLD_IS_NULL;
  if (new_row == nullptr) flags |= EEO_FLAG_NEW_IS_NULL;
  tuplestore_puttupleslot(output_, ExecProject(projection_));
}

}  // namespace nyala
