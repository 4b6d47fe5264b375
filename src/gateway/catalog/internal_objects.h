// Protects the objects that a gateway creates for itself: the schema nyala, its functions and the
// access method. They are members of an extension with the OID of a built-in one, so pg_dump omits
// them and PostgreSQL does not drop them.
#pragma once

#include <span>

#include "gateway/postgres.h"

extern "C" {
#include <catalog/objectaccess.h>
}

namespace nyala {

/// Call it once, after the objects were created. Requires C++ mode.
void create_internal_extension();

/// Unlike a lookup by name, this needs no privilege on the schema. Requires PostgreSQL mode.
Oid find_internal_function(const char* name, std::span<const Oid> argument_types);

/// For the object access hook. Raises 42501 if a statement alters or replaces an internal object.
/// Their privileges and comments can be changed. Requires PostgreSQL mode.
void reject_internal_object_change(ObjectAccessType access, Oid class_id, Oid object_id);

/// Removes the internal functions from a replayed DROP, which version 0.4.0 accepted. Requires
/// PostgreSQL mode.
void omit_internal_functions(DropStmt* statement);

}  // namespace nyala
