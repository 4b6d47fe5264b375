// The operations of one statement, and which of its source rows have taken effect.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "gateway/relation_table.h"
#include "gateway/transaction/commit.h"
#include "gateway/transaction/write_buffer.h"

namespace nyala {

/// Numbers the source rows of a statement from 0.
using RowNumber = uint64_t;

/// Collects operations that share a WriteSpec.
struct BatchBuilder {
  BatchBuilder(const Schema& schema, WriteSpec spec, ChunkOptions options);

  /// `values` are the key, then one value per assignment.
  void append_row(std::span<const ValueView> values, RowNumber row_number);
  bool is_full() const;

  WriteBatch batch;
  ChunkOptions options;
  std::vector<RowNumber> row_numbers;
  size_t size_bytes = 0;
};

/// A statement is immediate if it is the whole transaction. It then sends its operations itself,
/// and its row count is their outcome. Otherwise they wait for the commit, and the count comes from
/// reading the rows. Requires C++ mode.
class StatementWrites {
 public:
  StatementWrites(Relation relation, bool is_immediate);

  Relation get_relation() const { return relation_; }
  const Schema& get_schema() const { return local_table_->schema; }
  /// Null if this transaction created or truncated the table.
  const TableHandle& get_table() const { return table_; }
  bool is_immediate() const { return is_immediate_; }
  /// The statement's operations are those from this index on.
  OperationIndex get_first_operation() const { return first_operation_; }

  /// Moves the rows of `builder` to the transaction's buffer. Throws for an invalid row, and for a
  /// duplicate key of a plain insert. `is_last` means that the statement has no more rows.
  void buffer_blind_rows(BatchBuilder& builder, bool is_last);
  /// The same for rows whose outcome is known because they were read.
  void buffer_evaluated_rows(BatchBuilder& builder);

  /// Sends the buffer of an immediate statement, and returns the ascending numbers of the rows that
  /// were changed concurrently. Throws after any other failure.
  std::vector<RowNumber> send_rows();
  /// Throws `error` for `row_count` rows that will not be sent again, with the statement's counts.
  [[noreturn]] void fail_rows(SqlError error, uint64_t row_count);

  bool is_row_applied(RowNumber row) const {
    return row < applied_rows_.size() && applied_rows_[row];
  }
  /// The number of the command tag.
  uint64_t get_applied_count() const { return applied_count_; }
  /// The number of rows that have reached the cluster.
  uint64_t get_sent_count() const { return summary_.applied_count; }

 private:
  void mark_row_applied(RowNumber row);
  void validate_rows(BatchBuilder& builder);
  void check_range_partitions(BatchBuilder& builder);
  bool needs_prediction(const BatchBuilder& builder, bool is_last);
  void check_distinct_keys(const ColumnBatch& rows, std::span<const std::string> keys);
  void predict_outcomes(BatchBuilder& builder);
  void append_to_buffer(BatchBuilder& builder);

  Relation relation_;
  std::shared_ptr<const RelationTable> local_table_;
  TableHandle table_;
  const bool is_immediate_;
  OperationIndex first_operation_;
  bool has_buffered_rows_ = false;
  /// Of a plain insert.
  KeyIndex inserted_keys_;

  /// The source row of each buffered operation of an immediate statement.
  std::vector<RowNumber> operation_rows_;
  WriteSummary summary_;
  std::vector<bool> applied_rows_;
  uint64_t applied_count_ = 0;
};

}  // namespace nyala
