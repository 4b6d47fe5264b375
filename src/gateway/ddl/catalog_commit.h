// The commit of one transaction's DDL at the masters. Requires C++ mode.
//
// With writes, the catalog change is the decision of the tablets' transaction. The rows of a new or
// truncated table go to a staged table, whose tablets that change attaches.
// See journal/design/transactional-ddl.md.
#pragma once

#include <chrono>
#include <memory>
#include <span>

#include "gateway/transaction/pending_ddl.h"
#include "gateway/transaction/table_reservation.h"
#include "protocol/catalog_change.pb.h"

namespace nyala {

struct PendingChange {
  Oid relation_id = InvalidOid;
  pb::TableChange change;
};

/// Returns all tablets of the table, unless `change` drops a range.
TableTablets get_changed_tablets(Oid relation_id, const pb::TableChange& change);

class CatalogCommit {
 public:
  /// `expected_position` is the last entry of the DDL log that the local catalog includes.
  CatalogCommit(uint64_t request_id, std::span<const PendingChange> changes,
                std::string sql_payload, uint64_t expected_position);
  /// Drops the staged tables unless the change has committed. Raises no error.
  ~CatalogCommit();
  CatalogCommit(const CatalogCommit&) = delete;
  CatalogCommit& operator=(const CatalogCommit&) = delete;

  /// Makes the commit fail if `lock` has been released.
  void add_sequence_lock(const pb::SequenceLock& lock) {
    *state_->request.add_sequence_locks() = lock;
  }
  /// Implements PendingDdl::prepare_commit. If no tablet takes part, it commits the change itself,
  /// and returns no decider.
  DdlCommit prepare_commit();
  /// Requires that the change has committed.
  const pb::DdlEntry& get_entry() const { return state_->entry; }
  /// Returns once no gateway or tablet serves the older catalog.
  void wait_until_in_force() const;

 private:
  /// Shared with the decider's callback, which can outlive this object.
  struct State {
    pb::ChangeCatalogRequest request;
    /// Has no position until the change has committed.
    pb::DdlEntry entry;
  };

  std::map<Oid, TableHandle> stage_tables();
  /// True if the masters alone cannot make the change atomic and isolated.
  bool needs_votes() const;
  /// True if the tablets of the change's table must vote even in a transaction without writes.
  bool needs_table_vote(int change_index) const;
  /// Returns kMaxTimestamp unless the change removes rows that must be as the transaction read or
  /// locked them.
  Timestamp get_removal_read_time(int change_index) const;
  /// Returns kMaxTimestamp unless the table is in redirection_times_.
  Timestamp get_redirection_time(Oid relation_id) const;
  void add_removed_tablets(DdlCommit& commit,
                           std::chrono::steady_clock::time_point ready_deadline) const;
  CatalogDecider make_decider() const;

  /// The relation of each change of the request.
  std::vector<Oid> relation_ids_;
  /// See WriterLocks::list_redirected_tables.
  std::map<Oid, Timestamp> redirection_times_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
  std::vector<TableId> staged_table_ids_;
  bool has_statement_timer_ = false;
};

}  // namespace nyala
