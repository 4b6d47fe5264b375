// What a difference between the source's catalog and the replicated tables requires. The stream
// shows no DDL, and no row that DDL has changed. See journal/design/ingest-postgres.md.
#pragma once

#include "ingest/postgres/ingest_state.h"

namespace nyala {

struct SchemaChanges {
  /// Tables that have no target.
  std::vector<SourceTable> new_tables;
  /// Tables with a key whose targets only lack columns.
  std::vector<SourceTable> extended_tables;
  /// Tables whose targets may have rows that the stream does not correct.
  std::vector<SourceTable> stale_tables;
  /// Tables whose definitions have changed without an effect on their rows.
  std::vector<SourceTable> compatible_tables;
  /// An unsupported change at which the stream fails by itself, so it can continue until then.
  std::optional<Error> deferred_error;

  /// Returns the tables of the first three lists.
  std::vector<SourceTable> list_copied_tables() const;
};

/// Fails for an unsupported change whose position in the stream is unknown.
Result<SchemaChanges> find_schema_changes(const ReplicatedTables& replicated_tables,
                                          std::span<const SourceTable> published_tables);

/// For one of SchemaChanges::stale_tables, returns the SQL condition of the source rows whose
/// upsert corrects the target. Returns nothing if all its rows must be replaced.
std::optional<std::string> find_stale_condition(const SourceTable& before,
                                                const SourceTable& after);

/// False if `earlier_tables` lacks `table`, or precedes DDL that changes its messages without
/// waiting for its writers. The source decodes each change with the catalog of its own time.
bool is_published_identically(std::span<const SourceTable> earlier_tables,
                              const SourceTable& table);

/// Returns the error for an unsupported `change` of `table`, with its remedy.
Error make_schema_error(const SourceTable& table, std::string_view change);

}  // namespace nyala
