// The hook steps that keep the local catalog equal to the result of the DDL log. They require
// PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

extern "C" {
#include <catalog/objectaccess.h>
}

namespace nyala {

/// Checks, runs and records a statement that has cluster scope. Rejects an unsupported statement,
/// and passes any other on.
void run_ddl_statement(const UtilityCall& call, NextStep<UtilityCall> run_next);

/// Sees the changes that no statement names: cascaded drops, and objects that functions create.
void check_object_change(ObjectAccessType access, Oid class_id, Oid object_id, int column_number,
                         void* argument);

/// Rejects writes to system catalogs outside DDL. `permissions` lists RTEPermissionInfo nodes.
void check_catalog_permissions(List* permissions);

}  // namespace nyala
