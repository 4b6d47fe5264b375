// The current transaction's locks, and where other transactions' writes to those relations go.
// Requires C++ mode.
#pragma once

#include <string>
#include <vector>

#include "gateway/postgres.h"

namespace nyala {

struct RelationName {
  std::string schema_name;
  std::string name;
};

/// True if the transaction holds a lock on the relation that would make PostgreSQL's writers wait.
bool is_locked_against_writes(Oid relation_id);
/// Also true if it holds such a lock on a view that wrote to the table before its own DDL.
bool has_locked_write_path(Oid table_id);
/// Returns the relations for which is_locked_against_writes.
std::vector<Oid> list_locked_relations();
/// Returns the table that receives other transactions' writes to the relation if that is a view,
/// or InvalidOid.
Oid find_written_table(Oid view_id);
/// True if another session of this gateway holds a writer's lock on the relation.
bool has_local_writer(Oid relation_id);
/// True if other transactions see the relation as a partition.
bool is_committed_partition(Oid relation_id);
/// True if the committed schema and name of the relation denote any relation in this transaction.
bool is_committed_name_in_use(Oid relation_id);
/// True if that name passes writes to another table than `table_id` in this transaction.
bool has_redirected_name(Oid relation_id, Oid table_id);
/// Returns the name by which other transactions know the relation.
RelationName get_committed_name(Oid relation_id);

}  // namespace nyala
