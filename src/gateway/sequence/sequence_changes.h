// What the current transaction has done to sequences, and what a rollback keeps of it.
//
// setval is a restart, so its commit is atomic with the transaction's other changes. PostgreSQL
// does not undo it, so a rollback copies its state to the counter that the sequence has again. The
// exception is a backward move in a rollback that the cluster has caused: PostgreSQL would have
// committed instead, and the rows that use the earlier values may have been meant to go. Requires
// C++ mode. See
// journal/bugs/fixed/sequences/rollback-undoes-setval.md.
#pragma once

#include <utility>
#include <vector>

#include "gateway/sequence/sequence_lock.h"
#include "gateway/sequence/sequence_values.h"
#include "protocol/sequence.pb.h"

namespace nyala {

/// Call it for each ALTER SEQUENCE of a client, before the sequence gets a new ID. If `needs_lock`,
/// it takes the pb::SequenceLock, unless the transaction has done so or has created the sequence.
/// The commit must then replace the ID.
void record_sequence_change(Relation sequence, bool needs_lock);

/// Declares that the last change of the sequence is the restart of a setval.
void record_setval(Relation sequence, SequenceState state);
/// Call it for each value. This and record_setval throw SQLSTATE 40001 if other gateways may return
/// the same values, because the transaction has lost the sequence's lock.
void record_next_value(Oid sequence_id, int64_t value);

/// The last change of the sequence needs a restart at `state`, which cannot run inside other DDL.
void schedule_restart(Oid sequence_id, SequenceState state);
/// Returns and removes those.
std::vector<std::pair<Oid, SequenceState>> take_scheduled_restarts();

/// For the commit. This and record_next_value throw SQLSTATE 0A000 if the rollback of a savepoint
/// could not keep a setval.
std::vector<pb::SequenceLock> list_sequence_locks();
/// Call it once the cluster has committed the changes. Raises no error.
void clear_sequence_changes();
/// Ends the changes of a subtransaction and all later ones, and releases their locks. Raises no
/// error, but warns about a setval that it cannot keep.
void roll_back_sequence_changes(SubTransactionId subtransaction_id);

}  // namespace nyala
