// Keeps a statement from pairing the rows of a transaction with the catalog from before its DDL.
#pragma once

namespace nyala {

/// Waits until the gateway has applied the DDL of every transaction whose rows this backend may
/// have read. The backend's locks then show that the DDL changed none of its relations. Throws
/// SQLSTATE 40001 if the DDL needs one of those locks. Requires C++ mode.
void wait_for_visible_ddl();

}  // namespace nyala
