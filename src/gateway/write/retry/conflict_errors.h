// Reports 40001 for an error that may stem from a conflict, in a transaction that is not retried.
//
// Only the commit checks for conflicts. Before it, a statement can see rows that PostgreSQL's locks
// would have kept from it, and fail because of them. Requires PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

namespace nyala {

/// The hook step. It converts only the errors that leave the outermost statement.
void convert_conflict_error(absl::FunctionRef<void()> run_statement);

/// Requires an error that is being handled. If a conflict can cause it, this removes it from the
/// error stack and returns a copy in `memory`. Otherwise it rethrows it.
ErrorData* catch_data_dependent_error(MemoryContext memory);

/// Throws 40001 with `error` as its detail. Requires C++ mode.
[[noreturn]] void throw_conflict_for_error(const ErrorData& error);

}  // namespace nyala
