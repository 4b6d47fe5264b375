// Converts the tuples of one source table to writes of its target table.
#pragma once

#include "ingest/change_sink.h"
#include "ingest/postgres/replication_messages.h"
#include "ingest/postgres/source_catalog.h"

namespace nyala {

/// Its tuples have one value for each column of get_source(). Belongs to one thread.
class TargetTable {
 public:
  /// A column of `source` that `table` lacks must be there as `staging_prefix` and its number.
  static Result<TargetTable> bind_columns(SourceTable source, TableHandle table,
                                          bool ignores_sql_rules,
                                          std::string_view staging_prefix = {});

  const SourceTable& get_source() const { return source_; }
  const TableHandle& get_table() const { return builder_.get_table(); }
  /// Indexes into a tuple.
  std::span<const size_t> get_key_indexes() const { return key_indexes_; }

  /// Omits the unchanged values of `tuple`.
  Result<void> add_row(ChangeBuffer& changes, OperationKind kind, const Tuple& tuple);
  /// Returns the target's column for each value of a tuple.
  std::vector<ColumnId> list_column_ids() const;
  /// Adds an update that takes the unchanged values of `tuple` from `row` of `stored_rows`, which
  /// has the columns of list_column_ids.
  Result<void> add_stored_values(ChangeBuffer& changes, const Tuple& tuple,
                                 const ColumnBatch& stored_rows, size_t row);

 private:
  TargetTable(SourceTable source, RowBuilder builder)
      : source_(std::move(source)), builder_(std::move(builder)) {}

  Result<void> set_values(OperationKind kind, const Tuple& tuple);
  /// Adds the table and the key of `tuple` to an error.
  Result<void> describe_failure(Result<void> result, const Tuple& tuple) const;

  SourceTable source_;
  RowBuilder builder_;
  /// For each value of a tuple, its index in builder_.
  std::vector<size_t> column_indexes_;
  std::vector<size_t> key_indexes_;
};

}  // namespace nyala
