// Executes a WritePlan on a stream of source rows. Requires C++ mode.
#pragma once

#include <optional>

#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/executor/blind_writer.h"
#include "gateway/write/executor/evaluated_writer.h"

namespace nyala {

/// Use it in the executor's per-query memory context.
///
/// Rows reach the transaction's buffer in batches. But a volatile function that the statement calls
/// must see its earlier rows, so they are buffered whenever such a function is about to use a
/// table.
class WriteExecutor final : public RunningWrite {
 public:
  /// See StatementWrites for `is_immediate`. The arguments must outlive the executor.
  WriteExecutor(const WritePlan& plan, Relation relation, EState* executor, bool is_immediate);
  ~WriteExecutor();
  WriteExecutor(const WriteExecutor&) = delete;
  WriteExecutor& operator=(const WriteExecutor&) = delete;

  void report_table_use(Relation relation, CommandId command_id) override;
  void report_read(const StoredRead& read) override;

  /// See ReturningRows::initialize_projection.
  void set_returning_output(PlanState* node, Tuplestorestate* output);

  /// Resets the executor's per-tuple memory afterwards.
  void write_row(TupleTableSlot* source_slot);
  /// Returns StatementWrites::get_row_count, but counts a row whose key has changed once.
  /// See pipelined_writes.h for `can_defer`.
  uint64_t finish_statement(bool can_defer = false);

 private:
  void add_row(TupleTableSlot* source_slot);
  /// Returns false if an earlier source row had the same key, or a function has written that row.
  bool register_key();
  /// Returns false if the current source row needs the EvaluatedWriter.
  bool evaluate_blind_row();
  /// Evaluates RETURNING for the row that the BlindWriter has appended.
  void return_blind_row();
  void flush_rows();
  void flush_rows_in_function();

  const WritePlan& plan_;
  EState* executor_;
  StatementWrites writes_;
  SourceRow source_;
  ReturningRows returning_;
  /// The statement is a plain insert, whose RETURNING clause can be evaluated twice.
  bool can_repeat_returning_ = false;
  KeyIndex source_keys_;
  /// The error of buffering rows for a function, whose exception handler may have caught it.
  std::optional<SqlError> buffering_error_;
  /// Once the statement has read a table, its rows need checks of the values that they replace.
  bool may_overwrite_later_write_ = false;
  std::optional<BlindWriter> blind_writer_;
  /// Created for the first row that needs it.
  std::optional<EvaluatedWriter> evaluated_writer_;
};

}  // namespace nyala
