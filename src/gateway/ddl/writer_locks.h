// The locks of the current transaction after which a writer that PostgreSQL has made wait would
// reach other storage: because the transaction removes tablets or a column, or gives their name to
// another table or column.
//
// A table's writers wait for its TableReservation, and its tablets must be unchanged from the end
// of the locking statement until the commit. Where there is no reservation, as for a view, SQL
// writers wait for a remote lock instead. If the client learns of that end only after the commit,
// the lock is deferred: any write may count as an earlier one, until the transaction reads a table.
// Requires C++ mode.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/ddl/remote_locks.h"
#include "gateway/transaction/request_boundary.h"
#include "gateway/transaction/table_reservation.h"

namespace nyala {

class WriterLocks {
 public:
  /// For a statement that renames a table, or removes `tablets`.
  void add_table_lock(const TableTablets& tablets);
  /// For one that renames the column `name` to `new_name`, or drops it if that is empty.
  void add_column_lock(const TableTablets& tablets, std::string name, const std::string& new_name);
  /// Adds the updatable views that the transaction has locked since the last call.
  void add_view_locks();
  /// Call it before a statement with DDL returns.
  void exclude_writers(bool includes_deferred = false);
  /// See PendingDdl.
  void reserve_deferred_locks();
  void record_later_read(Timestamp snapshot);
  /// Raises no error.
  void discard_subtransaction(SubTransactionId subtransaction_id);

  /// Returns the time of the first lock that has excluded the writers of a table, or those of its
  /// `range`, or kMaxTimestamp.
  Timestamp get_lock_time(Oid relation_id, const std::optional<KeyRange>& range) const;
  /// Returns the tables of which a locked name now leads to another table or column, or that have
  /// lost a column, each with the time of the first such lock.
  std::map<Oid, Timestamp> list_redirected_tables() const;
  /// See PendingDdl.
  bool has_locked_view(Oid table_id) const;
  RemoteLocks& get_remote_locks() { return remote_locks_; }

 private:
  struct Lock {
    bool is_of_view() const { return locked_id != tablets.relation_id; }
    bool is_of_dropped_column() const {
      return !column_name.empty() && column_number == InvalidAttrNumber;
    }
    /// True if a write that the lock has not excluded could be lost.
    bool is_redirected() const;

    /// The table or a view of it.
    Oid locked_id = InvalidOid;
    TableTablets tablets;
    /// Of a column: its former name, and its number unless it is dropped.
    std::string column_name;
    AttrNumber column_number = InvalidAttrNumber;
    /// Such a view excludes only the writers of its range.
    bool is_partition = false;
    /// False for a view whose role could not lock the table. Without a remote lock, only the commit
    /// checks it.
    bool can_reserve = true;
    bool is_deferred = commits_with_request();
    SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
    /// Every write that began after the locking statement has a greater timestamp. Absent until
    /// exclude_writers. A deferred lock gets it at the next scan, and no new snapshot is earlier.
    std::optional<Timestamp> time;
  };

  /// In the order of their statements.
  std::vector<Lock> locks_;
  RemoteLocks remote_locks_;
  /// By add_view_locks.
  std::set<Oid> examined_ids_;
};

}  // namespace nyala
