// The table option version_column. See docs/guide/version-columns.md.
#pragma once

#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {

/// Sets Schema::version_column from the relation's option, which waits for a primary key, as in the
/// output of pg_dump. Throws if the option names no suitable column. Requires C++ mode.
void define_version_column(Relation relation, Schema& schema);

/// Returns the option, even before it has an effect, or nullptr. Requires PostgreSQL mode.
const char* find_version_column_name(Oid relation_id);
/// Requires PostgreSQL mode.
bool has_version_column(Relation relation);

/// With a version column, COPY and INSERT without ON CONFLICT replace rows. This adds the
/// privileges for that to those RTEPermissionInfo nodes of such a statement that require INSERT,
/// and rejects row security. Requires PostgreSQL mode.
void check_replacing_insert(Relation relation, List* permissions);

}  // namespace nyala
