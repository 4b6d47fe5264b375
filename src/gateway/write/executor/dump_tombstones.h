// Carries the tombstones of a table with a version column in the COPY data of pg_dump.
//
// They follow the rows, in lines that have one field more than the table has columns. So no row
// can be taken for one, and a table that cannot store them rejects the data. The last field of the
// first such line defines the primary key. Each other line has a key and its version.
//
// Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

extern "C" {
#include <commands/copy.h>
}

namespace nyala {

/// True if `statement` is the COPY with which pg_dump reads `relation`, which may have tombstones.
bool is_tombstone_dump(const CopyStmt* statement, Relation relation, const char* query_string);
/// Sends the rows of `query`, which selects every column of `relation`, and then its tombstones.
/// Returns the number of rows.
uint64_t send_dump_data(Relation relation, Node* query, const char* query_string);

/// The utility step that fails if pg_dump --inserts reads a table with tombstones.
void check_dump_cursor(const UtilityCall& call);

/// Reads the COPY data of a dump. It has no destructor, and allocates in the memory context of its
/// construction.
class DumpDataReader {
 public:
  /// True if the data of `statement` may have tombstones for `relation`.
  static bool is_needed(const CopyStmt* statement, Relation relation);

  explicit DumpDataReader(Relation relation);

  /// As NextCopyFrom. Keeps the tombstones that it passes.
  bool read_row(CopyFromState state, ExprContext* context, TupleTableSlot* row);
  /// Buffers the tombstones. A dump adds its primary keys after the data, so this first adds that
  /// of a table that needs it. Requires that the statement has closed the relation.
  void restore_tombstones();

 private:
  void add_primary_key() const;
  void buffer_deletions() const;

  Oid relation_id_;
  MemoryContext memory_ = CurrentMemoryContext;
  TupleDesc descriptor_;
  Tuplestorestate* tombstones_;
  /// Null before the first line of the tombstones.
  const char* key_definition_ = nullptr;
};

/// The utility step that skips the statement of a dump which adds the primary key that
/// restore_tombstones has added.
void skip_restored_primary_key(const UtilityCall& call, NextStep<UtilityCall> run_next);

}  // namespace nyala
