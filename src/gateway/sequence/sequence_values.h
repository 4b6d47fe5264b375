// The values of permanent sequences, which are unique across all gateways.
//
// The masters store the last value that any gateway has reserved, under the sequence's ID. A
// gateway reserves a block of values at a time, and keeps it in the sequence's local relation for
// all its sessions. Restarting a sequence gives it a new ID, so the restart is transactional and
// reaches every gateway through the DDL log. Requires C++ mode. See journal/design/sequences.md.
#pragma once

#include <cstdint>
#include <optional>

#include "gateway/postgres.h"

extern "C" {
#include <catalog/pg_sequence.h>
}

namespace nyala {

/// Gives the sequence a new ID. `statement_id` is the same on every gateway. `first_value` defaults
/// to the one that PostgreSQL has just stored for CREATE or RESTART.
void assign_sequence_id(Oid sequence_id, uint64_t statement_id,
                        std::optional<int64_t> first_value = std::nullopt);

FormData_pg_sequence read_sequence_parameters(Relation sequence);
uint64_t get_cluster_sequence_id(Relation sequence);
int64_t get_first_value(Relation sequence);
/// These two return the fields of pb::SqlRules::Sequence.
uint64_t get_preceding_position(Relation sequence);
bool is_marked_unconfirmed(Relation sequence);
/// Declares that the first value of a new sequence has been used, without a call to the masters.
void mark_first_value_used(Relation sequence);
bool is_first_value_used(Relation sequence);

/// Needs the masters only if the gateway's block is used up. Locks the sequence's relation.
int64_t take_next_value(Oid sequence_id);

struct SequenceState {
  /// The last reserved value, or the first value if none is reserved.
  int64_t last_value = 0;
  bool is_called = false;
};
/// Returns nothing if a recovery of the masters may have lost reservations of the sequence.
std::optional<SequenceState> fetch_sequence_state(Relation sequence);
/// Reports that with SQLSTATE 55000. `level` is ERROR or WARNING. Requires PostgreSQL mode.
void report_unconfirmed_sequence(int level, Oid sequence_id);

struct LocalBlock {
  int64_t last_returned_value = 0;
  int64_t last_reserved_value = 0;
};
/// Returns this gateway's block, if it has one. ALTER SEQUENCE discards it.
std::optional<LocalBlock> read_local_block(Relation sequence);

/// Reserves the first value of a sequence that this transaction has just restarted.
void skip_first_value(Relation sequence);

/// Call it before an ALTER SEQUENCE that keeps the ID. Until the commit, take_next_value then
/// refuses to move the counter backward, by part of a former increment, or past all values that the
/// former bounds have left, which no rollback would undo.
void record_committed_direction(Relation sequence);

struct TemporarySequenceState {
  SequenceState state;
  RelFileNumber file_number = InvalidRelFileNumber;
};
/// These let a retry undo the setval of a temporary sequence. The second does nothing if the
/// rollback has removed the sequence, or the file that an ALTER SEQUENCE gave it.
TemporarySequenceState read_temporary_sequence(Oid sequence_id);
void restore_temporary_sequence(Oid sequence_id, const TemporarySequenceState& saved);

/// The hook step for an invalidation. InvalidOid stands for all relations. Raises no error.
void invalidate_sequence_label(Oid relation_id);

}  // namespace nyala
