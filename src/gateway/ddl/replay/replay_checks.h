// Rejects what would leave the gateways with different catalogs: DDL whose text means something
// else in another session, and changes of the catalog that are not DDL. Requires C++ mode.
#pragma once

#include <string>

#include "gateway/postgres.h"

namespace nyala {

/// Throws if `statement` takes a type from a column of a temporary relation, which PostgreSQL
/// records nowhere.
void check_type_references(Node* statement);

/// Throws if the statement with this text gives the OID of an object that is not built in.
void check_oid_literals(const std::string& text);

/// Throws if an object that is being created outside logged DDL is not temporary.
void check_unlogged_object(Oid class_id, Oid object_id);

/// Throws if the RTEPermissionInfo nodes of a statement write a system catalog.
void check_catalog_writes(List* permissions);

}  // namespace nyala
