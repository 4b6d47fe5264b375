// Finds the objects that would make DROP TABLE or DROP COLUMN fail without CASCADE. Requires C++
// mode and a transaction.
#pragma once

namespace nyala {

namespace pb {
class SqlObjectNames;
}

/// Adds them in an order that is the same on every gateway.
void add_table_dependencies(pb::SqlObjectNames& objects);

}  // namespace nyala
