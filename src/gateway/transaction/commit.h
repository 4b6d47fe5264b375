// Commits buffered writes at one timestamp or not at all. Requires C++ mode.
#pragma once

#include <optional>

#include "gateway/transaction/buffer/write_buffer.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/pending_ddl.h"
#include "gateway/transaction/returned_row.h"

namespace nyala {

/// Returns the number of operations that changed a row, or nothing after a conflict: a row no
/// longer has the outcome or the values that the transaction saw. An exception means no effect,
/// unless its SQLSTATE is 40003. If a conflict is followed by another attempt, `attempt_duration`
/// is how long this one has taken, and the conflicting keys are then reserved. It is also a
/// conflict if the tablet cannot return the columns of `returned_row`.
std::optional<uint64_t> commit_atomically(WriteBuffer& buffer, DdlCommit ddl,
                                          std::optional<Duration> attempt_duration,
                                          ReturnedRow* returned_row = nullptr);

/// The same for a buffer that has only operations. Returns their outcomes, or nothing if a tablet
/// has rejected one or its range was dropped.
std::optional<std::vector<RowOutcome>> commit_reporting_outcomes(WriteBuffer& operations);

/// The same for a buffer that has only checks, or one that must fail. Returns false after a
/// conflict.
bool evaluate_checks(WriteBuffer& checks, std::optional<Duration> attempt_duration);

/// Commits a buffer that has only marks. Returns nothing if a row that must exist was dropped.
std::optional<CommitResult> commit_marks(WriteBuffer& marks,
                                         std::optional<Duration> attempt_duration);

/// Makes the other writers of the tablets of `tables` wait until this backend's next commit or
/// release_reserved_keys, or until it has waited for its client for 3 s. It replaces any earlier
/// reservation, and returns false if a tablet has not answered in time. `has_unlocked_table` means
/// that a waiting writer can hold a local lock, so that waiting for such a lock ends it too.
bool reserve_table_keys(std::span<const TableHandle> tables, bool has_unlocked_table);

/// Releases the keys that the backend has reserved. Raises no error.
void release_reserved_keys();

/// True if a write of this gateway waits for a reservation. It keeps its local locks meanwhile, so
/// a wait for a lock may be part of a cycle that PostgreSQL cannot detect. Thread-safe.
bool has_waiting_writer();

}  // namespace nyala
