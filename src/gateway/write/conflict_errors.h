// Reports 40001 for an error that may stem from a conflict, in a transaction that is not retried.
//
// Only the commit checks for conflicts. Before it, a statement can see rows that PostgreSQL's locks
// would have kept from it, and fail because of them. Requires PostgreSQL mode.
#pragma once

namespace nyala {

void install_conflict_error_hooks();

/// False if the values of rows cannot cause an error with `sqlstate`.
bool can_stem_from_rows(int sqlstate);

}  // namespace nyala
