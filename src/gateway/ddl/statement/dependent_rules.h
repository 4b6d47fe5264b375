// Keeps the masters' copy of a table's rules current when a statement changes them without naming
// the table: it alters or renames a sequence, function, type or schema that they use, or its drop
// cascades to one of them.
#pragma once

#include <functional>

#include "gateway/postgres.h"

extern "C" {
#include <catalog/objectaccess.h>
}

namespace nyala {

/// Calls `run_statement`, and records the new rules of the tables that it has affected indirectly.
/// Requires C++ mode.
void record_dependent_rules(const std::function<void()>& run_statement);

/// For the object access hook. Requires PostgreSQL mode.
void report_object_change(ObjectAccessType access, Oid class_id, Oid object_id);

/// Marks the rules of a table as changed. Requires PostgreSQL mode.
void report_changed_rules(Oid relation_id);

/// Marks the rules of the table that now owns the sequence as changed. Requires PostgreSQL mode.
void report_sequence_owner(Oid sequence_id);

}  // namespace nyala
