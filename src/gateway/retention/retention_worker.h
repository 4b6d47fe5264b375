// The background worker that adds and drops ranges, and deletes expired rows. Every gateway runs
// one. Their statements are those of a session, so the DDL lock and commits order them.
#pragma once

namespace nyala {

/// Requires PostgreSQL mode.
void register_retention_worker();

}  // namespace nyala
