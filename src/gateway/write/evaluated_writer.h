// Writes the source rows whose effect depends on the stored row: it reads the rows in batches,
// evaluates the statement in PostgreSQL and writes the results with compare-and-set.
#pragma once

#include <vector>

#include "gateway/transaction/key_index.h"
#include "gateway/transaction/pending_rows.h"
#include "gateway/write/returning_rows.h"
#include "gateway/write/source_row.h"
#include "gateway/write/statement_writes.h"

namespace nyala {

/// Requires C++ mode.
class EvaluatedWriter {
 public:
  /// `written_keys` holds the keys that the statement has written, and is shared with its other
  /// rows.
  EvaluatedWriter(const WritePlan& plan, StatementWrites& writes, SourceRow& source,
                  ReturningRows& returning, KeyIndex& written_keys, EState* executor,
                  TupleDesc source_descriptor);

  /// Queues the current source row, which is in `slot`.
  void add_row(TupleTableSlot* slot, RowNumber row_number);
  bool is_full() const;
  /// Evaluates and buffers the queued rows. It changes the current source row.
  void flush_rows();
  /// Evaluates and buffers again the rows of an immediate statement that had a conflict. `rows`
  /// must be ascending, and among those of the previous attempt.
  void retry_rows(std::span<const RowNumber> rows);
  /// Releases temporary files. After an error PostgreSQL does that.
  void close_writer();

 private:
  struct QueuedRow {
    MinimalTuple tuple = nullptr;
    RowNumber row_number = 0;
    std::string key;
  };

  /// These require PostgreSQL mode.
  void initialize_expressions();
  void load_old_row(const Row& row);
  void check_assumed_values() const;
  void compute_new_row();
  /// Leaves the old and the new row in their slots. Returns false if the statement skips the row.
  bool evaluate_row(const QueuedRow& queued, const PendingRow& pending);

  void append_operation(const QueuedRow& queued, const PendingRow& pending);
  BatchBuilder& get_builder(OperationKind kind, ChunkOptions options, Timestamp unchanged_since);

  const WritePlan& plan_;
  StatementWrites& writes_;
  const Schema& schema_;
  SourceRow& source_;
  ReturningRows& returning_;
  KeyIndex& written_keys_;
  EState* executor_;
  ExprContext* context_ = nullptr;

  std::vector<ColumnId> read_columns_;
  ExprState* condition_ = nullptr;
  List* assignment_states_ = NIL;
  std::optional<RowConstraints> constraints_;
  TupleTableSlot* source_slot_ = nullptr;
  TupleTableSlot* old_row_ = nullptr;
  TupleTableSlot* new_row_ = nullptr;

  MemoryContext queue_memory_ = nullptr;
  std::vector<QueuedRow> queue_;
  size_t queue_bytes_ = 0;
  std::vector<BatchBuilder> builders_;
  std::vector<ValueView> values_;

  /// The source rows of the current attempt of an immediate statement.
  Tuplestorestate* attempted_rows_ = nullptr;
  std::vector<RowNumber> attempted_row_numbers_;
};

}  // namespace nyala
