// Builds the checks that a row is, at the commit, as the transaction saw it.
#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// A check is an update that changes nothing. Keys are encoded. Requires C++ mode.
class RowChecks {
 public:
  /// Receives each batch of checks with its allowed outcomes.
  using CheckSink = std::function<void(WriteBatch, OutcomeSet)>;

  /// `schema` is the relation's, and must outlive this object. `table` holds the committed rows. If
  /// it is null, no other transaction can write the relation and nothing is checked.
  RowChecks(const Schema& schema, const TableHandle& table, std::span<const ColumnId> columns,
            CheckSink sink);

  /// Makes check_values lock the rows that exist. See RowLocks.
  void enable_row_locks() { values_.spec.locks_skipped_row = true; }
  /// False if only the existence of a row is checked.
  bool has_columns() const { return !column_indexes_.empty(); }
  /// Returns bytes that differ for different checks of a row.
  std::string describe_values(const std::optional<Row>& row) const;

  /// Requires that the row is absent, or that `columns` have the values of `row`.
  void check_values(std::string_view key, const std::optional<Row>& row);
  /// Requires that the stored row, if there is one, was not written after `timestamp`. The calls
  /// between two flushes share the least of their timestamps.
  void check_version(std::string_view key, Timestamp timestamp);
  /// Makes the commit fail with a conflict on the row.
  void add_conflict(std::string_view key);
  void flush_checks();

 private:
  struct CheckBatch {
    WriteSpec spec{.kind = OperationKind::kUpdate};
    OutcomeSet allowed_outcomes;
    ColumnBatch rows;
    size_t size_bytes = 0;
  };

  void append_check(CheckBatch& batch, std::string_view key, const Row* row);
  void flush_batch(CheckBatch& batch);

  const Schema& schema_;
  const bool is_enabled_;
  const CheckSink sink_;
  std::vector<size_t> column_indexes_;
  CheckBatch values_{.allowed_outcomes = {RowOutcome::kSkipped}};
  CheckBatch absences_{.allowed_outcomes = {RowOutcome::kNotFound}};
  CheckBatch versions_{.allowed_outcomes = {RowOutcome::kSkipped, RowOutcome::kNotFound}};
  CheckBatch conflicts_;
};

}  // namespace nyala
