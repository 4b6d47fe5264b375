// What the privileges on a relation imply for the locks of its views. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// True if PostgreSQL would let the current role exclude the relation's writers with LOCK TABLE, or
/// if the relation does not exist.
bool can_exclude_writers(Oid relation_id);
/// `view` is a committed row of pg_class. True if no other transaction can write `base_id` through
/// that view, because its owner lacks the privileges. False if this one may have removed them.
bool lacks_write_privileges(HeapTuple view, TupleDesc descriptor, Oid base_id);

}  // namespace nyala
