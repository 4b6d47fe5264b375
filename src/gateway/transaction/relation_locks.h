// Which tables the current transaction's locks would keep PostgreSQL's writers from changing.
// Requires C++ mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// True if the transaction holds a lock on the relation that would make PostgreSQL's writers wait.
bool is_locked_against_writes(Oid relation_id);
/// Also true if it holds such a lock on a view that wrote to the table before its own DDL.
bool has_locked_write_path(Oid table_id);
/// True if a name by which other transactions write the table, its own or that of a view, still
/// denotes a relation in this transaction.
bool has_remaining_write_path(Oid table_id);
/// True if such a name is now free, and a permanent table or view of another schema has it, to
/// which a writer's search_path can lead.
bool has_fallback_write_path(Oid table_id);
/// Returns the table that receives other transactions' writes to the relation if that is a view,
/// or InvalidOid.
Oid find_written_table(Oid view_id);
/// True if another session of this gateway holds a writer's lock on the relation.
bool has_local_writer(Oid relation_id);
/// True if other transactions see the relation as a partition.
bool is_committed_partition(Oid relation_id);
/// True if the committed schema and name of the relation denote any relation in this transaction.
bool is_committed_name_in_use(Oid relation_id);
/// True if that name still denotes the relation itself.
bool has_committed_name(Oid relation_id);
/// `relation_id` is the table or a view that writes it. True if its committed name, or that of a
/// view which writes it, passes writes to another table in this transaction. For a dropped view,
/// only its own name counts.
bool has_redirected_name(Oid relation_id, Oid table_id);
/// True if such a name still leads to the table, but the name of one of its columns leads to
/// another column of that table.
bool has_redirected_column(Oid view_id, Oid table_id);

}  // namespace nyala
