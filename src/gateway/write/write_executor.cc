#include "gateway/write/write_executor.h"

#include <algorithm>
#include <chrono>

#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <common/pg_prng.h>
}

namespace nyala {
namespace {

constexpr int kInitialBackoffMicroseconds = 250;
constexpr int kMaxBackoffMicroseconds = 32'000;

void report_partial_commit(void* writes) {
  const uint64_t row_count = static_cast<StatementWrites*>(writes)->get_sent_count();
  if (row_count == 0) return;
  errcontext("partial commit: " UINT64_FORMAT " rows applied", row_count);
  if (geterrcode() != ERRCODE_SUCCESSFUL_COMPLETION)
    errcode(get_partial_commit_sqlstate(geterrcode()));
}

}  // namespace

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
  // REPEATABLE READ must detect every change since its snapshot.
  const bool changes_existing_rows = plan.command >= WriteCommand::kUpsert;
  if (plan.is_blind && !(IsolationUsesXactSnapshot() && changes_existing_rows)) {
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

// A statement writes each row once, with two exceptions in which all operations apply in order: an
// upsert, and a guarded update, in which any of them may be the one that passes. StatementWrites
// checks the keys of a plain insert in batches.
void WriteExecutor::append_blind_row(RowNumber row_number) {
  if (plan_.command != WriteCommand::kUpsert && plan_.command != WriteCommand::kInsert) {
    const RowNumber first_row = written_keys_.insert_key(source_.encode_key(), row_number);
    if (first_row != row_number) {
      if (!blind_writer_->has_version_guard()) return;
      row_number = first_row;
    }
  }
  if (plan_.returning != NIL) {
    pg_call([&] { returning_.add_row(row_number, nullptr, source_.get_proposed_row()); });
  }
  blind_writer_->append_row(row_number);
}

void WriteExecutor::write_row(TupleTableSlot* source_slot) {
  add_row(source_slot);
  // The first row shows whether a function uses the table.
  if (is_table_used_by_function_ || (plan_.has_side_effects && row_count_ == 1) ||
      (evaluated_writer_ && evaluated_writer_->is_full())) {
    flush_rows(false);
  }
  earlier_row_count_ = row_count_;
}

void WriteExecutor::add_row(TupleTableSlot* source_slot) {
  const RowMemoryScope memory(executor_->es_per_tuple_exprcontext);
  bool is_blind = false;
  const bool has_valid_key = pg_call([&] {
    CHECK_FOR_INTERRUPTS();
    if (!source_.load_row(source_slot)) return false;
    source_.enforce_constraints();
    is_blind = blind_writer_ && blind_writer_->evaluate_row(source_);
    return true;
  });
  if (!has_valid_key) return;
  if (is_blind) return append_blind_row(row_count_++);
  if (!evaluated_writer_) {
    const MemoryContext row_memory = MemoryContextSwitchTo(executor_->es_query_cxt);
    evaluated_writer_.emplace(plan_, writes_, source_, returning_, written_keys_, executor_,
                              source_slot->tts_tupleDescriptor);
    MemoryContextSwitchTo(row_memory);
  }
  evaluated_writer_->add_row(source_slot, row_count_++);
}

void WriteExecutor::flush_rows(bool is_last) {
  if (blind_writer_) blind_writer_->flush_rows(is_last);
  if (evaluated_writer_) evaluated_writer_->flush_rows();
  flushed_row_count_ = row_count_;
  if (!has_function_missed_rows_) return;
  throw_unsupported(
      fmt::format("a VOLATILE function began to use table \"{}\" in the middle of a write to it",
                  RelationGetRelationName(writes_.get_relation())),
      "Declare the function STABLE, or write one row per statement.");
}

void WriteExecutor::send_and_retry_rows() {
  using Clock = std::chrono::steady_clock;
  const ErrorContextScope error_context(report_partial_commit, &writes_);
  Clock::time_point deadline;
  size_t previous_conflict_count = 0;
  for (int backoff = kInitialBackoffMicroseconds;;
       backoff = std::min(backoff * 2, kMaxBackoffMicroseconds)) {
    const std::vector<RowNumber> conflicting_rows = writes_.send_rows();
    pg_call([&] { returning_.output_applied_rows(writes_); });
    if (conflicting_rows.empty() || plan_.command == WriteCommand::kInsertOrSkip)
      return get_transaction().ignore_cancellation();
    if (conflicting_rows.size() !=
        std::exchange(previous_conflict_count, conflicting_rows.size())) {
      deadline = Clock::now() + get_commit_timeout();
    }
    if (Clock::now() > deadline) {
      writes_.fail_rows(make_conflict_error(), conflicting_rows.size());
    }
    pg_usleep(static_cast<long>(pg_prng_uint64_range(&pg_global_prng_state, 0, backoff)));
    try {
      evaluated_writer_->retry_rows(conflicting_rows);
    } catch (SqlError& error) {
      writes_.fail_rows(std::move(error), conflicting_rows.size());
    }
  }
}

uint64_t WriteExecutor::finish_statement() {
  flush_rows(true);
  if (writes_.is_immediate()) send_and_retry_rows();
  pg_call([&] { returning_.output_applied_rows(writes_); });
  if (evaluated_writer_) evaluated_writer_->close_writer();
  return writes_.get_applied_count();
}

}  // namespace nyala
