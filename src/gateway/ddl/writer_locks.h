// The locks of the current transaction after which a writer that PostgreSQL has made wait would
// reach other storage: because the transaction removes tablets or a column, or gives their name to
// another table or column.
//
// Such tablets must be unchanged from the end of the locking statement until the commit. Their
// writers wait meanwhile, as far as TableReservation can make them. If the client learns of that
// end only after the commit, the lock is deferred: any write may count as an earlier one, until the
// transaction reads a table. Requires C++ mode.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/transaction/request_boundary.h"
#include "gateway/transaction/table_reservation.h"

namespace nyala {

class WriterLocks {
 public:
  /// For a statement that renames a table, or removes `tablets`.
  void add_table_lock(const TableTablets& tablets);
  /// For one that renames the column `name` to `new_name`, or drops it if that is empty.
  void add_column_lock(const TableTablets& tablets, std::string name, const std::string& new_name);
  /// For one that replaces, renames or drops the relation, or renames its column. Ignores all but
  /// updatable views.
  void add_view_lock(Oid view_id);
  /// Call it before a statement with DDL returns.
  void exclude_writers(bool includes_deferred = false);
  /// See PendingDdl.
  void reserve_deferred_locks();
  void record_later_read(Timestamp snapshot);
  /// Raises no error.
  void discard_subtransaction(SubTransactionId subtransaction_id);

  /// Returns the time of the first lock that has excluded the writers of a table, or those of its
  /// `range`, or kMaxTimestamp. With `includes_views`, the locks of its views count too.
  Timestamp get_lock_time(Oid relation_id, const std::optional<KeyRange>& range,
                          bool includes_views) const;
  /// Returns the tables of which a locked name now leads to another table or column, or that have
  /// lost a column, each with the time of the first such lock. The switch of a view's column does
  /// not count if a backfill of the table follows its lock.
  std::map<Oid, Timestamp> list_redirected_tables() const;

 private:
  struct Lock {
    bool is_of_view() const { return locked_id != tablets.relation_id; }
    bool is_of_dropped_column() const {
      return !column_name.empty() && column_number == InvalidAttrNumber;
    }
    bool is_redirected() const;

    /// The table or a view of it.
    Oid locked_id = InvalidOid;
    TableTablets tablets;
    /// Of a column: its former name, and its number unless it is dropped.
    std::string column_name;
    AttrNumber column_number = InvalidAttrNumber;
    /// Such a view excludes only the writers of its range.
    bool is_partition = false;
    /// False for a view whose role could not lock the table. Only the commit checks it.
    bool can_reserve = true;
    bool is_deferred = commits_with_request();
    SubTransactionId subtransaction_id = GetCurrentSubTransactionId();
    /// Every write that began after the locking statement has a greater timestamp. Absent until
    /// exclude_writers. A deferred lock gets it at the next scan, and no new snapshot is earlier.
    std::optional<Timestamp> time;
  };

  void reserve_locked_tablets(bool includes_deferred) const;

  /// In the order of their statements.
  std::vector<Lock> locks_;
};

}  // namespace nyala
