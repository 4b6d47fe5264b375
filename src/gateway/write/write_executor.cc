#include "gateway/write/write_executor.h"

#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/write_errors.h"

namespace nyala {

WriteExecutor::WriteExecutor(const WritePlan& plan, Relation relation, EState* executor,
                             bool is_immediate)
    : plan_(plan),
      executor_(executor),
      writes_(relation, is_immediate),
      source_(plan, relation, writes_.get_schema(), executor),
      command_id_(pg_call([] { return GetCurrentCommandId(true); })) {
  if (IsolationIsSerializable()) {
    throw_unsupported("Nyala tables cannot be written under SERIALIZABLE",
                      "Use READ COMMITTED or REPEATABLE READ.");
  }
  if (!is_immediate && get_transaction().get_sole_write() != nullptr) {
    throw make_nested_write_error();
  }
  // REPEATABLE READ must detect every change since its snapshot.
  const bool accepts_existing_rows = plan.command != WriteCommand::kInsert;
  if (plan.is_blind && !(IsolationUsesXactSnapshot() && accepts_existing_rows)) {
    blind_writer_.emplace(plan, writes_, executor);
  }
  get_transaction().report_table_use(relation, command_id_);
  get_transaction().add_running_write(*this);
}

WriteExecutor::~WriteExecutor() { get_transaction().remove_running_write(*this); }

// Buffering the rows here would put them into the function's subtransaction, if it has one.
void WriteExecutor::report_table_use(Relation relation, CommandId command_id) {
  if (writes_.get_relation() != relation || command_id <= command_id_) return;
  is_table_used_by_function_ = true;
  has_function_missed_rows_ |= flushed_row_count_ < earlier_row_count_;
}

void WriteExecutor::set_returning_output(TupleTableSlot* result_slot, Tuplestorestate* output) {
  pg_call([&] {
    returning_.initialize_projection(plan_.returning, writes_.get_relation(), executor_,
                                     result_slot, output);
  });
}

// The commit or StatementWrites finds the repeated keys of a plain insert, in batches.
bool WriteExecutor::register_key() {
  return plan_.command == WriteCommand::kInsert ||
         source_keys_.insert_key(source_.encode_key(), 0)++ == 0;
}

void WriteExecutor::write_row(TupleTableSlot* source_slot) {
  add_row(source_slot);
  // The first row shows whether a function uses the table.
  if (is_table_used_by_function_ || (plan_.has_side_effects && row_count_ == 1) ||
      (evaluated_writer_ && evaluated_writer_->is_full())) {
    flush_rows();
  }
  earlier_row_count_ = row_count_;
}

void WriteExecutor::add_row(TupleTableSlot* source_slot) {
  const RowMemoryScope memory(executor_->es_per_tuple_exprcontext);
  const bool has_valid_key = pg_call([&] {
    CHECK_FOR_INTERRUPTS();
    if (!source_.load_row(source_slot)) return false;
    source_.enforce_constraints();
    return true;
  });
  if (!has_valid_key) return;
  if (blind_writer_ && !register_key()) {
    // A statement writes each row once. Whether it has written this one can take a read to tell.
    if (plan_.command != WriteCommand::kUpsert && !blind_writer_->has_version_guard()) return;
  } else if (blind_writer_ && pg_call([&] { return blind_writer_->evaluate_row(source_); })) {
    if (plan_.returning != NIL) {
      pg_call([&] { returning_.add_row(nullptr, source_.get_proposed_row()); });
    }
    ++row_count_;
    return blind_writer_->append_row();
  }
  if (!evaluated_writer_) {
    const MemoryContext row_memory = MemoryContextSwitchTo(executor_->es_query_cxt);
    evaluated_writer_.emplace(plan_, writes_, source_, returning_, executor_,
                              source_slot->tts_tupleDescriptor);
    MemoryContextSwitchTo(row_memory);
  }
  ++row_count_;
  evaluated_writer_->add_row(source_slot);
}

void WriteExecutor::flush_rows() {
  if (blind_writer_) blind_writer_->flush_rows();
  if (evaluated_writer_) evaluated_writer_->flush_rows();
  flushed_row_count_ = row_count_;
  if (!has_function_missed_rows_) return;
  throw_unsupported(
      fmt::format("a VOLATILE function began to use table \"{}\" in the middle of a write to it",
                  RelationGetRelationName(writes_.get_relation())),
      "Declare the function STABLE, or write one row per statement.");
}

uint64_t WriteExecutor::finish_statement() {
  flush_rows();
  return writes_.get_row_count();
}

}  // namespace nyala
