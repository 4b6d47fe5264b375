// Keeps other gateways from using a sequence between its restart and the commit. The masters store
// the lock. Any gateway may release it, which makes that commit fail, so no timeout decides whether
// a value is right. Requires C++ mode. See
// journal/bugs/fixed/sequences/uncommitted-restart-repeats-values.md.
#pragma once

#include <cstdint>

#include "common/result.h"

namespace nyala {

struct SequenceState;

namespace pb {
class SequenceLock;
}

/// Returns once no other gateway has a block of the sequence, or can reserve one. Raises no error.
Result<pb::SequenceLock> lock_sequence(uint64_t cluster_sequence_id);

/// Discards this gateway's block and sets the counter. Returns kConflict if `lock` has ended.
/// Raises no error.
Result<void> store_locked_state(const pb::SequenceLock& lock, SequenceState state);

/// Returns the last reserved value, or else `first_state`. It waits only briefly for the masters,
/// and needs no local catalog. Raises no error.
Result<SequenceState> fetch_counter(uint64_t cluster_sequence_id, SequenceState first_state);

/// After a failure, wait_for_sequence_lock releases the lock. Raises no error.
void release_sequence_lock(uint64_t cluster_sequence_id, uint64_t lock_position);

/// Returns once the sequence has no lock, or this gateway has applied the restart. Releases a lock
/// that lasts too long. Throws SQLSTATE 40001 if the restart needs a lock of this transaction.
void wait_for_sequence_lock(uint64_t cluster_sequence_id);

}  // namespace nyala
