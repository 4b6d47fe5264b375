// Validates CHECK constraints for the stored rows, which PostgreSQL's own scan does not see.
// Requires C++ mode and the DDL lock.
#pragma once

#include <functional>

#include "gateway/postgres.h"

namespace nyala {

/// Calls `alter_table`, which runs the ALTER TABLE `commands`, and then validates the constraints
/// that it has added, validated or rebuilt. Throws 23514 for a row that violates one. If others can
/// write the table under the old constraints, their write after the scan fails the commit.
void validate_new_checks(Oid relation_id, List* commands, const std::function<void()>& alter_table);

/// Calls `alter_table` while the constraints that call a user-defined function count as NOT VALID.
/// SET NOT NULL evaluates the constant parts of the valid ones, which a replay cannot do.
/// Removes their repeated validation from `statement`.
void run_without_user_checks(Oid relation_id, AlterTableStmt* statement,
                             const std::function<void()>& alter_table);

/// Does nothing for a dropped constraint. Requires PostgreSQL mode.
void set_check_validity(Oid check_id, bool is_valid);

}  // namespace nyala
