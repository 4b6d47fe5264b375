// The two ways to empty a target table atomically with the position.
#pragma once

#include "ingest/postgres/ingest_state.h"
#include "ingest/postgres/replication_stream.h"
#include "ingest/postgres/target_table.h"

namespace nyala {

/// Stages a deletion of each stored row of `table`. Unlike TRUNCATE, that can commit with other
/// changes and a position, and fails no reader.
Result<void> stage_deletion_of_all_rows(ChangeSink& sink, const TableHandle& table);

/// True if `transaction` has a truncation and no other change.
bool is_truncation(const SourceTransaction& transaction);
/// The same, whatever else it changes.
bool has_truncation(const SourceTransaction& transaction);
/// True if deleting the rows of `tables` would delay the stream and their readers for seconds.
Result<bool> has_many_rows(ChangeSink& sink, std::span<const TargetTable* const> tables);
/// Commits TRUNCATE and `position` on a gateway, in a time that does not depend on the row count.
Result<void> commit_truncation(const PostgresEndpoint& gateway, ChangeSink& sink, StateStore& store,
                               std::span<const TargetTable* const> tables, Lsn position);

}  // namespace nyala
