// Lists what a restore without the DDL log needs beyond the masters' definition of a table.
// Requires C++ mode and a transaction.
#pragma once

namespace nyala {
namespace pb {
class SqlObjectNames;
}

/// Sets SqlObjectNames::table_objects, in the same order on every gateway.
void add_table_objects(pb::SqlObjectNames& objects);

}  // namespace nyala
