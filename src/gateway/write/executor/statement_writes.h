// Moves the operations and checks of one statement to the transaction's buffer, and counts them.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/buffer/write_buffer.h"
#include "gateway/transaction/row_checks.h"
#include "gateway/transaction/row_locks.h"

namespace nyala {

/// Returns the spec of an insert that sets every column.
WriteSpec make_insert_spec(const Schema& schema);

/// Collects operations that share a WriteSpec.
struct BatchBuilder {
  BatchBuilder(const Schema& schema, WriteSpec spec, ChunkOptions options);

  /// `values` are the key, then one value per assignment and parameter.
  void append_row(std::span<const ValueView> values);
  bool is_full() const;

  WriteBatch batch;
  ChunkOptions options;
  size_t size_bytes = 0;
};

/// The operations of a statement, with those of its WITH clause and without those of its functions.
struct OwnOperations {
  /// The first index of each chunk, in ascending order.
  std::vector<OperationIndex> chunks;
  uint64_t operation_count = 0;
  /// By relation, the number of operations that can add or remove a key.
  std::map<Oid, uint64_t> key_change_counts;
};

/// A statement is immediate if the transaction commits before the client sees its result. Its blind
/// writes then need no read. Otherwise their outcomes are predicted from a read, and the commit
/// requires those outcomes. Requires C++ mode.
class StatementWrites {
 public:
  /// If the statement has writes in WITH, each has one of these objects, and they pass its executor
  /// as `shared_executor`. Their lifetimes must not overlap.
  StatementWrites(Relation relation, bool is_immediate, EState* shared_executor = nullptr);
  /// For the rows of statements that have ended. See pipelined_writes.h.
  StatementWrites(Relation relation, WriteOrigin origin, Oid user_id, bool is_immediate = false);

  Relation get_relation() const { return relation_; }
  const Schema& get_schema() const { return local_table_->schema; }
  /// Null if this transaction created or truncated the table.
  const TableHandle& get_table() const { return table_; }
  Oid get_user_id() const { return user_id_; }
  SubTransactionId get_subtransaction_id() const { return origin_.subtransaction_id; }
  CommandId get_command_id() const { return origin_.command_id; }
  /// The operations of the statement and of its functions are those from this index on.
  OperationIndex get_first_operation() const { return first_operation_; }
  /// True if a function that the statement called has written any table.
  bool has_nested_operations() const;
  /// True if, from `first_operation` on, such a function wrote the row before the statement did.
  bool is_written_by_function(std::string_view key, OperationIndex first_operation) const;

  /// Records a scan. `is_self_read` means that it reads the written table for the assigned values.
  void report_read(CommandId command_id, Timestamp timestamp, bool is_self_read);
  /// True if such a scan has used the statement's own snapshot. A write that stems from it must not
  /// replace a later value.
  bool has_self_read() const { return has_self_read_; }
  /// True if a function has read a table under a snapshot of its own.
  bool has_nested_read() const { return has_nested_read_; }
  /// The timestamp of the statement's own snapshot, or kMaxTimestamp if it has read none.
  Timestamp get_source_timestamp() const { return source_timestamp_; }

  /// Declares that the rows were found at `timestamp`, so that no later row with one of their keys
  /// is written.
  void set_scan_timestamp(Timestamp timestamp) { scan_timestamp_ = timestamp; }
  bool has_scan_timestamp() const { return static_cast<bool>(scan_timestamp_); }
  /// True if it is a conflict that such a row is gone. See scanned_rows.h.
  bool requires_scanned_rows() const;
  /// True if another transaction can write the rows after the statement has returned, where
  /// PostgreSQL would make it wait, and no check of the whole row detects that.
  bool allows_later_writes() const { return !is_immediate_ && are_row_locks_checked(); }

  /// Moves the rows of `builder` to the transaction's buffer. Throws for an invalid row, and for a
  /// predicted duplicate key or overflow. Requires distinct keys, except in a plain insert.
  /// With `can_defer`, no rows follow, and they may join those of earlier statements.
  void buffer_blind_rows(BatchBuilder& builder, bool can_defer = false);
  /// Declares that each blind row other than an insert is the first of its key in this object.
  void assume_distinct_blind_keys() { has_distinct_blind_keys_ = true; }
  /// The part of that which follows the validation. Returns for each row whether it applies, which
  /// without `needs_prediction` is assumed, except by a replacing insert that is not immediate.
  std::vector<bool> buffer_validated_rows(BatchBuilder rows, bool needs_prediction);
  /// Must precede the statement's first read and its first operation.
  void resolve_earlier_statements();
  /// The same for rows whose outcome is known because they were read.
  void buffer_evaluated_rows(BatchBuilder& builder, Timestamp read_timestamp);
  /// The same for existing rows that an upsert skips, which PostgreSQL locks nevertheless.
  /// `builder` holds updates without assignments.
  void buffer_locked_rows(BatchBuilder& builder);
  /// Returns a builder of checks that the tablets evaluate after the operations that are buffered
  /// when the checks are flushed.
  RowChecks create_checks(std::span<const ColumnId> columns);

  /// The number of the command tag. For an immediate statement it includes the operations that the
  /// commit will skip.
  uint64_t get_row_count() const { return row_count_; }

 private:
  StatementWrites(Relation relation, bool is_immediate, EState* shared_executor, WriteOrigin origin,
                  Oid user_id);

  void validate_rows(WriteBatch& batch);
  void check_range_partitions(WriteBatch& batch);
  bool is_prediction_needed(const WriteBatch& batch) const;
  void check_distinct_keys(std::span<const std::string> keys);
  /// Under REPEATABLE READ, requires that no stored row with a key of `rows` is newer than the
  /// snapshot.
  void check_replaced_rows(const ColumnBatch& rows);
  /// Returns for each row of a replacing insert whether its version is current. It marks no key,
  /// and the commit requires no outcome, so that the writers of a key do not conflict.
  std::vector<bool> compare_versions(const WriteBatch& batch);
  /// True if the stored row with `key` may stem from a transaction that PostgreSQL would have made
  /// wait for this one, or from one that has moved a row since the scan.
  bool is_duplicate_of_conflict(const std::string& key, Timestamp read_timestamp);
  /// Returns for each row whether it would be applied now, and sets the builder's read_timestamp.
  /// See RowRequest for `reveals_values`.
  std::vector<bool> predict_outcomes(BatchBuilder& builder, bool reveals_values);
  void remove_skipped_rows(WriteBatch& batch, const std::vector<bool>& is_row_applied);
  /// Passes the rows of `batch` to `append_rows`, in parts that apply only to the scanned rows.
  void restrict_to_scanned_rows(WriteBatch batch, OutcomeSet allowed_outcomes,
                                absl::FunctionRef<void(WriteBatch, OutcomeSet)> append_rows);
  void append_operations(WriteBatch batch, ChunkOptions options);
  void append_chunk(WriteBatch batch, ChunkOptions options);
  void append_checks(WriteBatch batch, OutcomeSet allowed_outcomes);

  Relation relation_;
  std::shared_ptr<const RelationTable> local_table_;
  TableHandle table_;
  const bool is_immediate_;
  const WriteOrigin origin_;
  /// A function that causes rows to be buffered may run as another role.
  const Oid user_id_;
  OperationIndex first_operation_ = 0;
  OwnOperations unshared_operations_;
  OwnOperations& own_operations_;
  /// The number of this object's operations that are inserts.
  uint64_t insert_count_ = 0;
  bool has_nested_read_ = false;
  bool has_distinct_blind_keys_ = false;
  bool has_self_read_ = false;
  Timestamp source_timestamp_ = kMaxTimestamp;
  Timestamp scan_timestamp_;
  /// Of a plain insert.
  KeyIndex inserted_keys_;
  /// Of a replacing insert: the version that it has last given to each key.
  KeyIndex written_versions_;
  uint64_t row_count_ = 0;
};

}  // namespace nyala
