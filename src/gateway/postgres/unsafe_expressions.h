// Rejects what lets a role read or corrupt the memory of PostgreSQL 18.6. See
// journal/design/security-fixes-of-postgresql.md. These hook steps require PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// An assignment to an element of a `name` can overwrite its terminator (CVE-2026-116321).
void check_name_assignments(const PlannerCall& call);

/// A function in a target list must return one row type in all calls (CVE-2026-120141). `query` is
/// one query level, after inlining.
void check_record_sets(Query* query);

/// ts_delete overruns its result for some values in binary format (CVE-2026-116315).
void check_unsafe_function(Oid function_id);

/// A SQL function with an output column of type "any" returns rows of any layout (CVE-2026-18447).
/// `function_id` was just created.
void check_output_parameters(Oid function_id);

}  // namespace nyala
