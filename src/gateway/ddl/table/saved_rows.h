// Holds the result of a query while DDL changes the catalog, and then writes it to a table.
// Requires C++ mode.
#pragma once

#include <functional>

#include "gateway/postgres.h"

namespace nyala {

/// PostgreSQL keeps them in a temporary file beyond maintenance_work_mem.
struct SavedRows {
  Tuplestorestate* store = nullptr;
  TupleDesc descriptor = nullptr;
  /// Of all rows, because that file has none. Reading the last row throws XX001 for a mismatch.
  uint64_t checksum = 0;
};

/// Calls `run_query`, which sends one result to its argument. Throws 54000 as soon as that has more
/// rows than a transaction can write.
SavedRows save_rows(const std::function<void(DestReceiver*)>& run_query);

/// Frees `rows` of the relation, and returns them with the attributes that the TargetEntry nodes in
/// `conversions` compute.
SavedRows convert_rows(Oid relation_id, const SavedRows& rows, List* conversions);

/// Inserts and frees `rows`, and returns their count. Column N of a row belongs to attribute N of
/// `relation`, and must have its type, unless a TargetEntry in `conversions` computes the attribute
/// from the row. Further attributes get their defaults. Unlike INSERT, this evaluates no CHECK
/// constraint: one that is NOT VALID need not hold for a rewritten row.
uint64_t load_rows(Relation relation, const SavedRows& rows, List* conversions = NIL);

}  // namespace nyala
