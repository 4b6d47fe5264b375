// Writes the source rows whose effect depends on the stored row: it reads the rows in batches,
// evaluates the statement in PostgreSQL and writes the results, with checks that the values which
// it used are unchanged at the commit. A row whose key changes is moved: deleted, and inserted
// again.
#pragma once

#include <vector>

#include "gateway/transaction/buffer/key_index.h"
#include "gateway/transaction/buffer/pending_rows.h"
#include "gateway/write/executor/deferred_inserts.h"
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
  /// Evaluates the queued rows, and buffers all but DeferredInserts. It changes the current source
  /// row.
  void flush_rows();
  /// Buffers the rows that are evaluated already. A function that flush_rows calls may cause this.
  void buffer_evaluated_rows();
  /// True if rows are queued and flush_rows is not running.
  bool has_waiting_rows() const { return !queue_.empty() && !checks_; }
  uint64_t get_moved_row_count() const { return moved_row_count_; }

 private:
  struct QueuedRow {
    MinimalTuple tuple = nullptr;
    /// Empty for a row that MERGE inserts.
    std::string key;
    int clause_index = 0;
  };

  struct ClauseState : WriteClause {
    List* assignment_states = NIL;
    std::optional<RowConstraints> constraints;
    /// Created for the first row that the clause updates.
    std::optional<BatchBuilder> updates;
  };

  enum class RowAction {
    /// The statement has already written the row.
    kIgnore,
    kSkip,
    kWrite,
    /// The new row has another key.
    kMove,
    /// A value that the source query used has changed since.
    kConflict,
  };

  /// The checks of the rows of one read.
  struct BatchChecks {
    RowChecks written;
    RowChecks moved;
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
  /// Returns the stored attributes that the rows which `clause` writes depend on.
  Bitmapset* find_read_attributes(const WriteClause& clause) const;
  bool can_change_key(const WriteClause& clause) const;
  void load_old_row(const Row& row);
  bool has_assumed_values() const;
  void compute_new_row(const ClauseState& clause);
  bool has_changed_key() const;
  /// Leaves the old and the new row in their slots.
  RowAction evaluate_row(const QueuedRow& queued, const PendingRow& pending, bool is_written);

  /// Reads the row again if a function may have changed it since its batch was read. Returns true
  /// if the statement or one of its functions has written the row.
  bool refresh_row(const std::string& key, PendingRow& pending);
  /// Throws if a function wrote the row first, from `first_operation` on.
  void reject_nested_write(const QueuedRow& queued, OperationIndex first_operation) const;
  /// True if the statement has read its table, and a value that it replaces has changed since.
  bool replaces_unseen_value(const QueuedRow& queued, const PendingRow& pending);
  void write_row(const QueuedRow& queued, PendingRow& pending);
  /// Raises an error if a written view hides the old row. Requires PostgreSQL mode.
  void check_old_row_visibility() const;
  void skip_row(const std::string& key, const PendingRow& pending);
  void insert_unmatched_row(const QueuedRow& queued);
  void check_written_row(const QueuedRow& queued, const PendingRow& pending, RowChecks& checks);
  void move_row(const QueuedRow& queued, PendingRow& pending);
  /// Applies the operation to `pending` if another queued row may write its key.
  void append_operation(const QueuedRow& queued, OperationKind kind, PendingRow& pending);
  BatchBuilder& get_builder(ClauseState& clause, OperationKind kind);
  /// Buffers the evaluated rows, except for DeferredInserts.
  void buffer_operations();
  bool is_deletion(const QueuedRow& queued) const;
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
  /// All columns if the statement can change a key, and otherwise none.
  std::vector<ColumnId> moved_columns_;
  /// An ExprState for each of WritePlan::condition_views, and one for the remaining conditions.
  List* view_conditions_ = NIL;
  ExprState* condition_ = nullptr;
  std::vector<ClauseState> clauses_;
  TupleTableSlot* source_slot_ = nullptr;
  TupleTableSlot* old_row_ = nullptr;
  TupleTableSlot* new_row_ = nullptr;

  MemoryContext queue_memory_ = nullptr;
  std::vector<QueuedRow> queue_;
  size_t queue_bytes_ = 0;
  /// Set while flush_rows runs. They are buffered before the operations that they protect.
  std::optional<BatchChecks> checks_;
  BatchBuilder locked_rows_;
  std::optional<BatchBuilder> inserts_;
  std::optional<BatchBuilder> deletes_;
  std::optional<DeferredInserts> deferred_inserts_;
  uint64_t moved_row_count_ = 0;
  std::vector<ValueView> values_;
};

}  // namespace nyala
