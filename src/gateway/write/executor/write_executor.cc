#include "gateway/write/executor/write_executor.h"

#include <algorithm>

#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/write_errors.h"
#include "gateway/write/executor/speculative_evaluation.h"

extern "C" {
#include <optimizer/clauses.h>
}

namespace nyala {
namespace {

/// False for a blind plan that only inserts rows and increments values.
bool replaces_values(const WritePlan& plan) {
  return plan.command == SqlWriteCommand::kDelete || plan.program != NIL ||
         std::ranges::contains(list_blind_values(plan), UpdateAction::kSet, &BlindValue::action);
}

/// COPY has no plan.
bool has_writes_in_with(const EState* executor) {
  return executor->es_plannedstmt != nullptr && executor->es_plannedstmt->hasModifyingCTE;
}

}  // namespace

WriteExecutor::WriteExecutor(const WritePlan& plan, Relation relation, EState* executor,
                             bool is_immediate)
    : plan_(plan),
      executor_(executor),
      writes_(relation, is_immediate, has_writes_in_with(executor) ? executor : nullptr),
      source_(plan, relation, writes_.get_schema(), executor) {
  if (IsolationIsSerializable()) {
    throw_unsupported("Nyala tables cannot be written under SERIALIZABLE",
                      "Use READ COMMITTED or REPEATABLE READ.");
  }
  if (!is_immediate && get_transaction().get_single_write() != nullptr) {
    throw make_nested_write_error();
  }
  if (plan.command == SqlWriteCommand::kMerge && has_requested_timestamp()) {
    throw_unsupported("MERGE cannot match the rows of a historical snapshot",
                      "Reset nyala.snapshot_timestamp, or use INSERT ... ON CONFLICT.");
  }
  if (has_writes_in_with(executor) && !has_requested_timestamp()) {
    // The source can use rows that a WITH query has read before this write began.
    if (const Timestamp timestamp = find_statement_timestamp(executor)) {
      writes_.report_read(executor->es_snapshot->curcid, timestamp,
                          plan.has_self_reference && plan.assigns_read_values);
    }
  }
  // REPEATABLE READ must detect every change since its snapshot.
  const bool accepts_existing_rows = plan.command != SqlWriteCommand::kInsert;
  const bool is_blind = plan.is_blind || (plan.can_return_at_commit && is_immediate &&
                                          get_transaction().get_returned_row().is_available());
  if (is_blind && !(IsolationUsesXactSnapshot() && accepts_existing_rows)) {
    blind_writer_.emplace(plan, writes_, executor);
    // See register_key.
    writes_.assume_distinct_blind_keys();
    may_overwrite_later_write_ = plan.has_unchecked_reads && replaces_values(plan);
  }
  // The snapshot must cover the written rows too, which may be on other tablets than the read ones.
  if (plan.has_self_reference && plan.assigns_read_values && writes_.get_table() != nullptr) {
    register_written_table(executor, writes_.get_table());
  }
  get_transaction().add_running_write(*this);
}

WriteExecutor::~WriteExecutor() { get_transaction().remove_running_write(*this); }

// The rows of any table must precede what the function buffers, which a rollback can remove.
void WriteExecutor::report_table_use(Relation relation, CommandId command_id) {
  if (command_id <= writes_.get_command_id() || buffering_error_) return;
  try {
    const bool has_waiting_rows = evaluated_writer_ && evaluated_writer_->has_waiting_rows();
    if (has_waiting_rows && plan_.has_volatile_source) {
      flush_rows_in_function();
    } else if (has_waiting_rows && writes_.get_relation() == relation) {
      // The source calls a function that is not VOLATILE itself, but calls one that is.
      throw_unsupported(
          fmt::format("a VOLATILE function used table \"{}\" in the middle of a write to it",
                      RelationGetRelationName(relation)),
          "Declare the function that calls it VOLATILE too.");
    }
    if (blind_writer_) blind_writer_->flush_rows();
    if (evaluated_writer_) evaluated_writer_->buffer_evaluated_rows();
  } catch (const SqlError& error) {
    buffering_error_ = error;
    throw;
  } catch (const PostgresError&) {
    const ErrorData* error = pg_call(CopyErrorData);
    const auto copy_text = [](const char* text) { return text != nullptr ? text : ""; };
    buffering_error_ = {.sqlstate = error->sqlerrcode,
                        .message = copy_text(error->message),
                        .detail = copy_text(error->detail),
                        .table_name = copy_text(error->table_name),
                        .constraint_name = copy_text(error->constraint_name)};
    throw;
  } catch (...) {
    buffering_error_ = {.sqlstate = ERRCODE_QUERY_CANCELED,
                        .message = "the statement was interrupted while it buffered its rows"};
    throw;
  }
}

// The function may be SECURITY DEFINER. After an error, the rollback restores the role.
void WriteExecutor::flush_rows_in_function() {
  Oid function_user_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&function_user_id, &security_context);
  SetUserIdAndSecContext(writes_.get_user_id(), security_context);
  flush_rows();
  SetUserIdAndSecContext(function_user_id, security_context);
}

void WriteExecutor::report_read(const StoredRead& read) {
  bool reads_assigned_column = false;
  foreach_node(TargetEntry, entry, plan_.assignments) {
    const ColumnId id = get_column_id(entry->resno);
    reads_assigned_column |= std::ranges::contains(read.columns, id);
  }
  const bool is_self_read = reads_assigned_column && plan_.assigns_read_values &&
                            read.relation_id == plan_.relation_id &&
                            (plan_.has_self_reference || read.statement != executor_);
  writes_.report_read(read.statement->es_snapshot->curcid, read.timestamp, is_self_read);
}

void WriteExecutor::set_returning_output(PlanState* node, Tuplestorestate* output) {
  pg_call([&] {
    returning_.initialize_projection(plan_.returning, writes_.get_relation(), node, output);
    auto* clause = reinterpret_cast<Node*>(plan_.returning);
    can_repeat_returning_ = plan_.command == SqlWriteCommand::kInsert &&
                            is_safe_to_speculate(clause) && !contain_subplans(clause);
  });
}

// The commit or StatementWrites finds the repeated keys of a plain insert, in batches.
bool WriteExecutor::register_key() {
  if (plan_.command == SqlWriteCommand::kInsert) return true;
  const std::string& key = source_.encode_key();
  return source_keys_.insert_key(key, 0)++ == 0 &&
         !writes_.is_written_by_function(key, writes_.get_first_operation());
}

bool WriteExecutor::evaluate_blind_row() {
  const auto needs_check = [this] {
    const bool has_read =
        writes_.has_nested_read() || writes_.get_source_timestamp() != kMaxTimestamp;
    return may_overwrite_later_write_ &&
           (writes_.has_self_read() || (has_read && writes_.allows_later_writes()));
  };
  // The evaluation itself may be the first to read a table.
  return !needs_check() && pg_call([&] { return blind_writer_->evaluate_row(source_); }) &&
         !needs_check();
}

// In PostgreSQL, the error of a duplicate key precedes that of RETURNING.
void WriteExecutor::return_blind_row() {
  if (plan_.can_return_at_commit)
    return get_transaction().get_returned_row().request_columns(writes_.get_schema(),
                                                                plan_.returning);
  const auto add_result = [this] {
    returning_.add_row(nullptr, source_.get_proposed_row());
    return true;
  };
  if (can_repeat_returning_) {
    if (pg_call([&] { return try_evaluation(add_result); })) return;
    blind_writer_->check_inserted_keys();
  }
  pg_call(add_result);
}

void WriteExecutor::write_row(TupleTableSlot* source_slot) {
  add_row(source_slot);
  // The RETURNING clause of a later blind row must not overtake that of a queued row.
  const bool can_queue_rows = plan_.can_queue_rows && !(blind_writer_ && plan_.returning != NIL);
  if (evaluated_writer_ && evaluated_writer_->has_waiting_rows() &&
      (!can_queue_rows || evaluated_writer_->is_full())) {
    flush_rows();
  }
  if (buffering_error_) throw SqlError(*buffering_error_);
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
  if (plan_.scans_target && !writes_.has_scan_timestamp() && !has_requested_timestamp()) {
    writes_.set_scan_timestamp(find_statement_timestamp(executor_));
  }
  if (blind_writer_ && !register_key()) {
    // A statement writes each row once. Whether it has written this one can take a read to tell.
    if (plan_.command != SqlWriteCommand::kUpsert && !blind_writer_->has_version_guard() &&
        !writes_.has_nested_operations())
      return;
  } else if (blind_writer_ && evaluate_blind_row()) {
    blind_writer_->append_row();
    if (plan_.returning != NIL) return_blind_row();
    return;
  }
  if (!evaluated_writer_) {
    writes_.resolve_earlier_statements();
    const MemoryContext row_memory = MemoryContextSwitchTo(executor_->es_query_cxt);
    evaluated_writer_.emplace(plan_, writes_, source_, returning_, executor_,
                              source_slot->tts_tupleDescriptor);
    MemoryContextSwitchTo(row_memory);
  }
  evaluated_writer_->add_row(source_slot);
}

void WriteExecutor::flush_rows() {
  if (buffering_error_) throw SqlError(*buffering_error_);
  if (blind_writer_) blind_writer_->flush_rows();
  if (evaluated_writer_) evaluated_writer_->flush_rows();
  if (buffering_error_) throw SqlError(*buffering_error_);
}

uint64_t WriteExecutor::finish_statement(bool can_defer) {
  if (can_defer && blind_writer_ && !evaluated_writer_)
    blind_writer_->flush_rows(/*can_defer=*/true);
  flush_rows();
  if (!evaluated_writer_) return writes_.get_row_count();
  evaluated_writer_->buffer_evaluated_rows();
  return writes_.get_row_count() - evaluated_writer_->get_moved_row_count();
}

}  // namespace nyala
