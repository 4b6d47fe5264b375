// The WITH options of a Nyala table. PostgreSQL does not know them, so they are removed from the
// statement and written to pg_class afterwards, where \d+ shows them. Requires C++ mode.
#pragma once

#include <cstdint>

#include "gateway/postgres.h"

namespace nyala {

/// A zero selects the masters' default.
struct TableOptions {
  uint32_t tablet_count = 0;
  uint32_t hash_column_count = 0;
  uint32_t replication_factor = 0;
  uint64_t history_window_ms = 0;
};

/// Parses a list of DefElem. Throws for an unknown option or an invalid value.
TableOptions parse_table_options(List* options);

/// Adds `options` to those that pg_class holds for the relation.
void store_table_options(Oid relation_id, List* options);

}  // namespace nyala
