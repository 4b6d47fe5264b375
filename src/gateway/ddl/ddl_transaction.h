// The DDL of the current transaction. Statements run on the local catalog at once, and the commit
// appends them, with the table changes they imply, to the masters' DDL log in one atomic request.
//
// Invariant: the local catalog is the result of a prefix of the DDL log, plus the changes of the
// one transaction that holds the DDL lock. Requires C++ mode unless stated.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "gateway/ddl/logged_statement.h"
#include "gateway/ddl/writer_locks.h"
#include "gateway/transaction/pending_ddl.h"

namespace nyala {

namespace pb {
class DdlEntry;
class TableChange;
}  // namespace pb

/// Returns the DDL as GatewayTransaction uses it. Raises no error.
PendingDdl& get_pending_ddl();

/// Takes the gateway's DDL lock until the transaction ends, once the conflicting DDL of other
/// gateways has ended and the local catalog has caught up. `changes_only_tablets` is for a
/// statement that only removes rows or changes ranges.
void begin_ddl(bool changes_only_tablets = false);
/// Takes the lock without catching up.
void acquire_ddl_lock();
/// Undoes begin_ddl if the transaction has recorded nothing.
void release_idle_ddl_lock();

/// Raises no error.
bool has_pending_ddl();
void record_statement(LoggedStatement statement);
/// record_table_change adds the locks of tables. Raises no error.
WriterLocks& get_writer_locks();
/// Declares that the last recorded statement is the restart of a setval. Raises no error.
void mark_setval_statement();
/// `table_name` is the table's name in the cluster before the change.
void record_table_change(Oid relation_id, const std::string& table_name, pb::TableChange change);
/// Makes the transaction commit as one with DDL. Requires begin_ddl.
void record_change_without_effect(Oid relation_id);

/// Returns what this transaction has done to a table. Raises no error.
PendingDefinition get_pending_definition(Oid relation_id);

/// Returns a value for ChangeCatalogRequest.request_id.
uint64_t generate_request_id();

/// Records in the local catalog that the recorded DDL is `entry`, and forgets it. The catalog then
/// includes `position`, which for a restored entry is not its own.
void mark_entry_applied(const pb::DdlEntry& entry, uint64_t position);
/// Forgets what a subtransaction and all later ones recorded. Raises no error.
void discard_ddl(SubTransactionId subtransaction_id);

/// Returns the position of the last entry that the local catalog includes.
uint64_t read_applied_position();
/// Returns once the local catalog has the whole DDL log. Throws SQLSTATE 40001 if the replay needs
/// a lock of this transaction.
void wait_for_committed_ddl();
/// Returns once the local catalog is in force on every gateway, and on the tablets of the tables
/// that have or had one of `table_names`. The DDL may be unacknowledged, or its client gone.
Result<void> wait_for_applied_ddl(std::span<const std::string> table_names = {});

/// The step after the local commit that waits for the effective_timestamp of the transaction's
/// entry, so that it is below the timestamps of the client's next statements. Raises no error.
void stamp_own_ddl();

}  // namespace nyala
