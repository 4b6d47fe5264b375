// Writes the source rows whose effect depends on the stored row: it reads the rows in batches,
// evaluates the statement in PostgreSQL and writes the results, with checks that the values which
// it used are unchanged at the commit.
#pragma once

#include <vector>

#include "gateway/transaction/buffer/key_index.h"
#include "gateway/transaction/buffer/pending_rows.h"
#include "gateway/write/executor/returning_rows.h"
#include "gateway/write/executor/source_row.h"
#include "gateway/write/executor/statement_writes.h"

namespace nyala {

/// Requires C++ mode.
class EvaluatedWriter {
 public:
  EvaluatedWriter(const WritePlan& plan, StatementWrites& writes, SourceRow& source,
                  ReturningRows& returning, EState* executor, TupleDesc source_descriptor);

  /// Queues the current source row, which is in `slot`.
  void add_row(TupleTableSlot* slot);
  bool is_full() const;
  /// Evaluates and buffers the queued rows. It changes the current source row.
  void flush_rows();
  /// Buffers the rows that are evaluated already. A function that flush_rows calls may cause this.
  void buffer_evaluated_rows();
  /// True if rows are queued and flush_rows is not running.
  bool has_waiting_rows() const { return !queue_.empty() && !checks_; }

 private:
  struct QueuedRow {
    MinimalTuple tuple = nullptr;
    std::string key;
  };

  enum class RowAction {
    /// The statement has already written the row.
    kIgnore,
    kSkip,
    kWrite,
    /// A value that the source query used has changed since.
    kConflict,
  };

  /// The checks of the rows of one read.
  struct BatchChecks {
    RowChecks written;
    RowChecks skipped;
    /// Above READ COMMITTED, a written row must not have changed at all since this snapshot.
    std::optional<Snapshot> snapshot;
    Timestamp read_timestamp;
    /// The number of buffered operations at the read.
    OperationIndex operation_count = 0;
    /// The same rows in the statement's snapshot, once replaces_unseen_value has read them.
    std::optional<absl::flat_hash_map<std::string, PendingRow>> snapshot_rows;
  };

  /// These require PostgreSQL mode.
  void initialize_expressions();
  void load_old_row(const Row& row);
  bool has_assumed_values() const;
  void compute_new_row();
  /// Leaves the old and the new row in their slots.
  RowAction evaluate_row(const QueuedRow& queued, const PendingRow& pending, bool is_written);

  /// Reads the row again if a function may have changed it since its batch was read. Returns true
  /// if the statement, or for an insertion one of its functions, has written the row.
  bool refresh_row(const std::string& key, PendingRow& pending);
  /// Throws if a function wrote the row first, from `first_operation` on.
  void reject_nested_write(const std::string& key, OperationIndex first_operation) const;
  /// True if the statement has read its table, and a value that it replaces has changed since.
  bool replaces_unseen_value(const std::string& key, const PendingRow& pending);
  void write_row(const QueuedRow& queued, PendingRow& pending);
  void skip_row(const std::string& key, const PendingRow& pending);
  void check_written_row(const std::string& key, const PendingRow& pending);
  void append_operation(const std::string& key, const PendingRow& pending);
  BatchBuilder& get_builder(OperationKind kind);
  std::vector<std::string> list_queued_keys() const;
  RowRequest make_row_request(std::vector<std::string> keys) const;

  const WritePlan& plan_;
  StatementWrites& writes_;
  const Schema& schema_;
  SourceRow& source_;
  ReturningRows& returning_;
  KeyIndex written_keys_;
  EState* executor_;
  const bool checks_later_writes_;
  ExprContext* context_ = nullptr;

  /// The stored values that a written row depends on, and those that a skipped one does.
  std::vector<ColumnId> read_columns_;
  std::vector<ColumnId> condition_columns_;
  ExprState* condition_ = nullptr;
  List* assignment_states_ = NIL;
  std::optional<RowConstraints> constraints_;
  TupleTableSlot* source_slot_ = nullptr;
  TupleTableSlot* old_row_ = nullptr;
  TupleTableSlot* new_row_ = nullptr;

  MemoryContext queue_memory_ = nullptr;
  std::vector<QueuedRow> queue_;
  size_t queue_bytes_ = 0;
  /// Set while flush_rows runs. They are buffered before the operations that they protect.
  std::optional<BatchChecks> checks_;
  BatchBuilder locked_rows_;
  std::vector<BatchBuilder> builders_;
  std::vector<ValueView> values_;
};

}  // namespace nyala
