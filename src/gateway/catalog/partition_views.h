// The relations that CREATE TABLE ... PARTITION OF creates. A Nyala table holds the rows of all its
// ranges, so a partition is an updatable view of one range. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Returns InvalidOid unless the relation is a partition.
Oid find_partition_parent(Oid relation_id);
/// Makes a view a partition, which PostgreSQL drops with `table_id` without CASCADE.
void set_partition_parent(Oid view_id, Oid table_id);
/// Returns the OIDs of the partitions of a table, in ascending order.
List* list_partitions(Oid table_id);

/// Takes exclusive locks, first on the tables. Other sessions use either order, so this starts
/// again with the partitions if one of those is then in use.
void lock_tables_and_partitions(const List* table_ids, const List* view_ids);

/// Returns a list with the WithCheckOption that the rows of `partition` satisfy, or NIL if it has
/// no bounds. Range table entry 1 is the parent.
List* list_partition_checks(Relation partition);

/// Returns `conditions` with those first that may be the bounds of a partition, so that no other is
/// evaluated for the rows of another partition. They are expressions or RestrictInfos, in which
/// range table entry `table_index` is `table_id`.
List* move_bounds_to_front(List* conditions, Oid table_id, int table_index);

}  // namespace nyala
