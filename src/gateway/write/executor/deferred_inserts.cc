#include "gateway/write/executor/deferred_inserts.h"

#include <algorithm>

namespace nyala {

// Even an immediate statement predicts these outcomes. Otherwise a concurrent move of the same row
// to the same key could be reported as a duplicate instead of a conflict.
DeferredInserts::DeferredInserts(StatementWrites& writes, EState* executor)
    : writes_(writes),
      builder_(writes.get_schema(), make_insert_spec(writes.get_schema()),
               {.is_plain_insert = true, .is_predicted = true}) {
  const Schema& schema = writes.get_schema();
  if (has_hidden_key(schema)) key_generator_ = create_key_generator();
  for (const ColumnId id : schema.key_columns) columns_.push_back(schema.find_column(id));
  for (const Assignment& assignment : builder_.batch.spec.assignments)
    columns_.push_back(schema.find_column(assignment.column));
  values_.resize(columns_.size());
  pg_call([&] {
    rows_ = tuplestore_begin_heap(false, false, work_mem);
    row_ = ExecInitExtraTupleSlot(executor, RelationGetDescr(writes.get_relation()),
                                  &TTSOpsMinimalTuple);
    context_ = CreateExprContext(executor);
  });
}

void DeferredInserts::add_row(TupleTableSlot* row) {
  pg_call([&] { tuplestore_puttupleslot(rows_, row); });
}

bool DeferredInserts::read_row() {
  CHECK_FOR_INTERRUPTS();
  if (!tuplestore_gettupleslot(rows_, true, /*copy=*/true, row_)) return false;
  // The copy is freed with the per-tuple memory of context_.
  row_->tts_flags &= ~TTS_FLAG_SHOULDFREE;
  slot_getallattrs(row_);
  if (key_generator_) std::ranges::copy(key_generator_->generate_key(), values_.begin());
  for (size_t index = key_generator_ ? kHiddenKeyColumns.size() : 0; index < columns_.size();
       ++index)
    values_[index] = get_slot_value(row_, *columns_[index]);
  return true;
}

void DeferredInserts::flush_rows() {
  while (true) {
    const RowMemoryScope memory(context_);
    if (!pg_call([&] { return read_row(); })) break;
    has_buffered_rows_ = true;
    builder_.append_row(values_);
    if (builder_.is_full()) writes_.buffer_blind_rows(builder_);
  }
  pg_call([&] { tuplestore_clear(rows_); });
  writes_.buffer_blind_rows(builder_);
}

}  // namespace nyala
