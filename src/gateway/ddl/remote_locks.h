// PostgreSQL's locks on the other gateways. A transaction appends each lock to the DDL log, and
// every other catalog worker takes it there. PostgreSQL then blocks the relation's writers, and
// resolves their names again after the transaction's entry has been replayed.
//
// A lock ends with a release entry, or with the next entry that changes definitions. The masters
// reject a commit unless its locks still exist, so any gateway may release those of an idle owner.
// See journal/design/remote-locks.md. Requires C++ mode.
#pragma once

#include <span>
#include <vector>

#include "gateway/postgres.h"

namespace nyala {

namespace pb {
class DdlEntry;
}

/// False before cluster version 7.
bool has_remote_locks();

/// The locks of the current transaction.
class RemoteLocks {
 public:
  /// Returns once no other gateway has a writer of the committed relations. Requires begin_ddl.
  void lock_relations(std::span<const Oid> relation_ids);
  /// These three raise no error.
  bool has_relation(Oid relation_id) const;
  /// Releases the locks of a subtransaction and all later ones.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  /// Call it once the transaction's entry has ended the locks.
  void forget_locks() { locks_.clear(); }
  std::vector<uint64_t> list_lock_ids() const;

 private:
  struct Lock {
    uint64_t id = 0;
    std::vector<Oid> relation_ids;
    SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
  };

  std::vector<Lock> locks_;
};

// The catalog worker's side.

/// True if `entry` is a lock of another gateway.
bool is_remote_lock(const pb::DdlEntry& entry);
/// Takes that lock beyond the current transaction.
void hold_remote_lock(const pb::DdlEntry& entry);
bool holds_remote_locks();
/// For an exit or a top-level abort, either of which would let the waiting writers pass. PostgreSQL
/// then restarts all processes, and the new worker takes the locks again. Raises no error.
void crash_with_remote_locks();
/// Waits for the readers of the locked relations. PostgreSQL rejects a stronger lock at once if
/// such a reader waits to write, and the watchdog then finds no blocker to end.
void wait_for_locked_relations();
/// Call it after each entry.
void release_ended_locks(const pb::DdlEntry& entry);
/// Appends the release of the locks whose owner is idle while a session waits for them.
void break_idle_locks();

}  // namespace nyala
