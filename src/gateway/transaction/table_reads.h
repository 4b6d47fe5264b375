// When the current transaction first read each table. Locks exclude only the sessions of one
// gateway, so the commit compares these timestamps with what others have done. Requires C++ mode.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/table.h"
#include "gateway/postgres.h"
#include "gateway/transaction/table_reservation.h"

namespace nyala {

/// The earliest snapshots of a table's scans. Each is kMaxTimestamp if there was no such scan.
struct TableReadTimes {
  Timestamp any_time = kMaxTimestamp;
  /// While the transaction held a lock that excludes writers. If the transaction has writes,
  /// which may stem from an earlier scan, the time of record_table_lock counts too.
  Timestamp locked_time = kMaxTimestamp;
  /// The same for the tablets that the transaction removes, whose lock concerns no other range.
  Timestamp removal_time = kMaxTimestamp;
  /// By a statement that writes, and so may have copied the rows.
  Timestamp copy_time = kMaxTimestamp;
  /// By a check of row sizes, which conflicts only with writes that grow a row.
  Timestamp row_size_check_time = kMaxTimestamp;
};

/// Call it before a scan's snapshot is taken. Makes the writers wait who would otherwise fail the
/// commit after that scan.
void reserve_checked_tablets(Oid relation_id, TableId table_id);
void record_table_read(Oid relation_id, const TableHandle& table, Timestamp snapshot);
/// Runs `function`, and records its scan of the relation only in the field `read_time`.
void run_ddl_scan(Oid relation_id, Timestamp TableReadTimes::* read_time,
                  const std::function<void()>& function);
/// Declares that a statement which writes has used the results of all reads so far.
void mark_reads_as_copies();
/// Sets the locked_time of a relation without scanning it.
void require_unchanged_table(Oid relation_id, const TableHandle& table);
/// Declares that DDL has locked `tablets`. `removes_rows` means that their name loses the rows.
void record_table_lock(const TableTablets& tablets, bool removes_rows);
/// Declares that DDL removes `tablets`. Every later scan, of any table, counts for their
/// removal_time: a writer that the scan misses must not lose its rows.
void record_row_removal(const TableTablets& tablets);
/// Call it before the transaction's only statement is repeated. Raises no error.
void clear_table_reads();
/// Raises no error.
TableReadTimes get_table_read_times(Oid relation_id);
bool has_table_reads();
/// Returns the relations that have a locked_time or a row_size_check_time.
std::vector<Oid> list_locked_reads();

/// Returns the `error` of a read at `snapshot`, or kConflict if concurrent DDL has caused it.
Error explain_replaced_table(const TableHandle& table, Timestamp snapshot, Error error);
/// True if the writes to `written_tables` could bring back rows that the transaction has read, and
/// that a truncation has removed since. The client must have the routes that the commit will use.
bool has_read_truncated_rows(const std::map<Oid, TableHandle>& written_tables);

}  // namespace nyala
