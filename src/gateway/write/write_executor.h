// Executes a WritePlan on a stream of source rows. Requires C++ mode.
#pragma once

#include <optional>

#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/blind_writer.h"
#include "gateway/write/evaluated_writer.h"

namespace nyala {

/// Use it in the executor's per-query memory context.
///
/// Rows reach the transaction's buffer in batches. But a volatile function that the statement calls
/// must see its earlier rows, so once such a function uses the table, each row is buffered at once.
class WriteExecutor final : public RunningWrite {
 public:
  /// See StatementWrites for `is_immediate`. The arguments must outlive the executor.
  WriteExecutor(const WritePlan& plan, Relation relation, EState* executor, bool is_immediate);
  ~WriteExecutor();
  WriteExecutor(const WriteExecutor&) = delete;
  WriteExecutor& operator=(const WriteExecutor&) = delete;

  void report_table_use(Relation relation, CommandId command_id) override;

  /// See ReturningRows::initialize_projection.
  void set_returning_output(TupleTableSlot* result_slot, Tuplestorestate* output);

  /// Resets the executor's per-tuple memory afterwards.
  void write_row(TupleTableSlot* source_slot);
  /// Returns StatementWrites::get_row_count.
  uint64_t finish_statement();

 private:
  void add_row(TupleTableSlot* source_slot);
  /// Returns false if an earlier source row had the same key.
  bool register_key();
  void flush_rows();

  const WritePlan& plan_;
  EState* executor_;
  StatementWrites writes_;
  SourceRow source_;
  ReturningRows returning_;
  KeyIndex source_keys_;
  const CommandId command_id_;
  uint64_t row_count_ = 0;
  /// The rows that precede the one being evaluated.
  uint64_t earlier_row_count_ = 0;
  /// At least these rows are in the transaction's buffer.
  uint64_t flushed_row_count_ = 0;
  bool is_table_used_by_function_ = false;
  bool has_function_missed_rows_ = false;
  std::optional<BlindWriter> blind_writer_;
  /// Created for the first row that needs it.
  std::optional<EvaluatedWriter> evaluated_writer_;
};

}  // namespace nyala
