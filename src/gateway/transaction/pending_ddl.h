// What a transaction needs to know about its DDL. src/gateway/ddl implements it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "client/transaction.h"
#include "gateway/postgres.h"

namespace nyala {

/// What the transaction has done to a table.
struct PendingDefinition {
  bool is_changed = false;
  /// Also by a rewrite, before which no change counts.
  bool is_created = false;
  bool is_truncated = false;
  /// It has added or dropped a column, or NOT NULL, which the tablets learn after the commit.
  bool needs_new_tablet_schema = false;
  bool has_added_column = false;
  bool has_added_range = false;
  bool has_dropped_range = false;
  /// These three describe a table that the transaction created. A zero is the masters' default.
  std::optional<uint32_t> range_key_index;
  uint32_t tablet_count = 0;
  uint32_t replication_factor = 0;
};

/// The DDL's part of a commit.
struct DdlCommit {
  /// By relation, the tables that receive the buffered writes in place of open_table_for_scan's.
  std::map<Oid, TableHandle> write_targets;
  /// See Transaction::remove_tablets.
  std::vector<TableHandle> participants;
  /// The arguments of Transaction::lock_tablets.
  std::vector<std::pair<TableHandle, Timestamp>> locked_tables;
  /// See CommitOptions.
  std::map<TableId, uint32_t> min_write_versions;
  std::map<TableId, Timestamp> row_size_check_times;
  CatalogDecider decide_in_catalog;
};

/// Methods require C++ mode unless they raise no error.
class PendingDdl {
 public:
  virtual ~PendingDdl() = default;

  /// Raises no error.
  virtual bool has_changes() const = 0;
  /// Also true after DDL without effect, whose locks remain. Raises no error.
  virtual bool has_started() const = 0;
  /// Raises no error.
  virtual PendingDefinition get_definition(Oid relation_id) const = 0;
  /// True if DDL has locked a view, other than a partition, that writes the table. Raises no error.
  virtual bool has_locked_view(Oid table_id) const = 0;
  /// Returns the tables of the cluster that the transaction has dropped or rewritten.
  virtual std::vector<TableId> list_dropped_tables() const = 0;
  /// Returns the range partitions of `table` after this transaction's changes, in ascending order.
  /// `table` is null if the transaction has created it.
  virtual std::vector<KeyRange> list_ranges(Oid relation_id, const Table* table) const = 0;

  /// A lock of a request that commits by itself excludes writers from the next scan of any table.
  /// Call the first before that scan's snapshot is taken.
  virtual void reserve_deferred_locks() = 0;
  virtual void record_later_read(Timestamp snapshot) = 0;
  /// Only a commit with DDL checks the tables that the transaction has read under a lock. This adds
  /// a change without effect if there is such a table, and no other change.
  virtual void protect_locked_reads() = 0;
  /// Called once before the writes are sent, if there are changes. An error must mean no effect.
  virtual DdlCommit prepare_commit() = 0;
  /// Called once the cluster has committed, before the local transaction does. The client sees any
  /// error as SQLSTATE 40003.
  virtual void finish_commit() = 0;
  /// Forgets what a subtransaction and all later ones recorded. Called with TopSubTransactionId
  /// when the transaction ends in any way. Raises no error.
  virtual void discard_subtransaction(SubTransactionId subtransaction_id) = 0;
};

}  // namespace nyala
