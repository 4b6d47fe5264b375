#include "gateway/read/distributed/query_result.h"

#include "gateway/postgres/error_bridge.h"

namespace nyala {

QueryResultRows::QueryResultRows(const BuiltQuery& query, std::vector<ColumnBatch> batches,
                                 PlanState& node, TupleTableSlot* destination)
    : batches_(std::move(batches)), destination_(destination) {
  std::erase_if(batches_, [](const ColumnBatch& batch) { return batch.row_count == 0; });
  List* types = NIL;
  for (const auto& [variable, layout] : query.variables) {
    types = pg_call([&] { return lappend(types, variable); });
    Variable& entry = variables_.emplace_back(layout);
    if (layout.is_stored_text && layout.function == AggregateFunction::kOther) {
      pg_call([&] { entry.parser.emplace(resolve_expression_type(variable)); });
    }
  }
  pg_call([&] {
    context_ = CreateExprContext(node.state);
    context_->ecxt_scantuple = MakeTupleTableSlot(ExecTypeFromExprList(types), &TTSOpsVirtual);
    List* outputs = NIL;
    foreach_ptr(Expr, column, query.columns) {
      const auto number = static_cast<AttrNumber>(list_length(outputs) + 1);
      outputs = lappend(outputs, makeTargetEntry(column, number, nullptr, false));
    }
    // As the parent, `node` would describe another scan tuple.
    PlanState* parent = &makeNode(ResultState)->ps;
    parent->state = node.state;
    parent->plan = node.plan;
    conditions_ = ExecInitQual(query.conditions, parent);
    projection_ = ExecBuildProjectionInfo(outputs, context_, destination, parent, nullptr);
  });
}

void QueryResultRows::store_variables(const ColumnBatch& batch, size_t row) {
  TupleTableSlot* slot = ExecClearTuple(context_->ecxt_scantuple);
  const MemoryContext caller_context = MemoryContextSwitchTo(context_->ecxt_per_tuple_memory);
  for (size_t index = 0; index < variables_.size(); ++index) {
    auto& [layout, parser] = variables_[index];
    const Column& column = batch.columns[layout.value_index];
    const NullableDatum value = parser && !column.is_null(row)
                                    ? NullableDatum{parser->parse_text(column.get_bytes(row))}
                                    : make_output_datum(layout, batch, row);
    slot->tts_values[index] = value.value;
    slot->tts_isnull[index] = value.isnull;
  }
  MemoryContextSwitchTo(caller_context);
  ExecStoreVirtualTuple(slot);
}

TupleTableSlot* QueryResultRows::fetch_row() {
  while (batch_index_ < batches_.size()) {
    CHECK_FOR_INTERRUPTS();
    ResetExprContext(context_);
    const ColumnBatch& batch = batches_[batch_index_];
    store_variables(batch, next_row_);
    if (++next_row_ == batch.row_count) {
      next_row_ = 0;
      ++batch_index_;
    }
    if (ExecQual(conditions_, context_)) return ExecProject(projection_);
  }
  return ExecClearTuple(destination_);
}

}  // namespace nyala
