// Stands in for the locks that PostgreSQL holds on the rows that a transaction has written.
//
// Another transaction may write such a row and commit first, as if it had got the lock first. That
// is observable only if this transaction has read other rows in between, and so missed changes
// that it would have waited for. Such a read therefore makes the commit require that the rows
// which were written before it have not been written by others since its timestamp.
#pragma once

#include <map>
#include <vector>

#include "gateway/transaction/buffer/write_buffer.h"

namespace nyala {

/// False above READ COMMITTED, where each write has a check of the whole row, and without
/// nyala.atomic_commit. Raises no error.
bool are_row_locks_checked();

/// Returns those of `keys` that have a row at `timestamp`, or nothing if that history is discarded.
std::optional<absl::flat_hash_set<std::string>> try_find_existing_keys(
    const TableHandle& table, std::vector<std::string> keys, Timestamp timestamp);
/// The same, but without the history it returns all of `keys`.
absl::flat_hash_set<std::string> find_existing_keys(const TableHandle& table,
                                                    const std::vector<std::string>& keys,
                                                    Timestamp timestamp);

/// Methods require C++ mode, except that discard_subtransaction and clear_locks raise no error.
class RowLocks {
 public:
  explicit RowLocks(WriteBuffer& buffer) : buffer_(buffer) {}

  /// Protects a read at `timestamp` that follows the first `operation_count` operations.
  void protect_read(OperationIndex operation_count, Timestamp timestamp);
  /// Records a read whose result the commit checks, unless `subtransaction_id` is rolled back.
  void record_checked_read(SubTransactionId subtransaction_id, Timestamp timestamp);
  /// Protects the reads whose checks were rolled back. Call it before the commit.
  void protect_unchecked_reads();

  /// The timestamp from which the written rows count as locked, or kMaxTimestamp without a read.
  Timestamp get_first_read_time() const { return first_read_time_; }
  /// Adds to `checks` those that no written row was written or locked by others since that time.
  /// Without `checks_versions`, only an insertion or a deletion counts.
  void append_checks_since_first_read(OperationIndex operation_count, bool checks_versions,
                                      WriteBuffer& checks);
  /// Declares that those checks have passed after `timestamp`.
  void advance_first_read_time(Timestamp timestamp) { first_read_time_ = timestamp; }

  /// Call it after the buffer's method of the same name.
  void discard_subtransaction(SubTransactionId subtransaction_id);
  void clear_locks();

 private:
  struct Read {
    OperationIndex operation_count = 0;
    Timestamp timestamp;
  };

  /// Adds `read` to `reads`, in which both fields ascend. Returns the number of operations that a
  /// read at the same or an earlier timestamp had covered.
  static OperationIndex add_read(SpillVector<Read>& reads, Read read);
  /// Covers the rows whose first operation is in [operation, operation_count).
  void append_checks(OperationIndex operation, OperationIndex operation_count, Timestamp timestamp,
                     WriteBuffer& checks);

  WriteBuffer& buffer_;
  Timestamp first_read_time_ = kMaxTimestamp;
  SpillVector<Read> protected_reads_;
  SpillVector<Read> unchecked_reads_;
  /// The least timestamp of each subtransaction.
  std::map<SubTransactionId, Timestamp> checked_reads_;
};

}  // namespace nyala
