// Keeps the tombstones of a table with a version column across its rewrite. Requires C++ mode.
#pragma once

#include "client/table.h"
#include "gateway/postgres.h"

namespace nyala {

/// Throws if the transaction may have buffered a tombstone of `relation`, which a rewrite would
/// lose.
void check_tombstones_are_stored(Relation relation);

/// Buffers a versioned deletion in the rewritten `relation` for each tombstone of `old_table`. If
/// the rewrite changes the key or the version column, it warns that they are lost instead.
/// `conversions` is the result of list_column_conversions.
void copy_tombstones(const TableHandle& old_table, Relation relation, List* conversions);

}  // namespace nyala
