// Copies the rows of a source snapshot.
#pragma once

#include "ingest/postgres/target_table.h"

namespace nyala {

struct CopyTask {
  /// Has the columns to copy, which include the key.
  SourceTable source;
  /// Nothing may read the written columns before the copy has finished.
  TableHandle table;
  /// Selects the rows, in SQL.
  std::string condition;
  OperationKind kind = OperationKind::kInsert;
};

/// Limits `task` to the columns that `before` lacks, and to the rows in which one of them differs
/// from its initial value.
CopyTask select_new_values(const SourceTable& before, CopyTask task);

/// Divides the tables among `connections`, each with its own thread and client. Rows commit one by
/// one. See TargetTable::bind_columns for `staging_prefix`.
Result<void> copy_tables(const IngestContext& context, std::span<PostgresConnection> connections,
                         std::span<const CopyTask> tasks, std::string_view staging_prefix);

/// Stages upserts, or without a key inserts, of the source's rows that satisfy `condition`.
Result<void> stage_source_rows(ChangeSink& sink, PostgresConnection& connection,
                               TargetTable& target, std::string_view condition);

/// Splits a row in the text format of COPY TO, with its newline, and decodes its escapes in place.
void decode_copy_row(std::span<char> line, Tuple& tuple);

}  // namespace nyala
