// The WITH options of a Nyala table. PostgreSQL does not know them, so they are removed from the
// statement and written to pg_class afterwards, where \d+ shows them. Requires C++ mode.
#pragma once

#include <optional>
#include <string>

#include <cstdint>

#include "gateway/postgres.h"

namespace nyala {

/// A zero selects the masters' default.
struct TableOptions {
  uint32_t tablet_count = 0;
  uint32_t hash_column_count = 0;
  uint32_t replication_factor = 0;
  uint64_t history_window_ms = 0;
  /// See range_partitions.h.
  std::optional<std::string> range_column;
  std::optional<std::string> ranges;
  /// define_version_column reads the option version_column.
  uint64_t tombstone_retention_ms = 0;
  /// pb::CreateTable::is_rewrite, which no WITH clause sets.
  bool is_rewrite = false;
};

/// Returns those of `options` that tune PostgreSQL's heap, such as fillfactor. PostgreSQL validates
/// and stores them, and they have no effect.
List* list_heap_options(List* options);

/// Returns `history_window = '...'` with the nearest value to `window_ms` that SQL accepts.
std::string make_history_option(uint64_t window_ms);

/// Parses a list of DefElem. Throws for an unknown option or an invalid value, except that
/// read_retention_policy parses its own.
TableOptions parse_table_options(List* options);

/// Adds `options` to those that pg_class holds for the relation.
void store_table_options(Oid relation_id, List* options);
void remove_table_options(Oid relation_id, List* options);
/// Returns a list of DefElem, which is empty if the relation has been dropped.
List* list_stored_options(Oid relation_id);
TableOptions read_table_options(Oid relation_id);

}  // namespace nyala
