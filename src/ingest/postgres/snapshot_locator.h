// Finds the position in the stream of a snapshot that no replication slot has exported.
#pragma once

#include <set>

#include "ingest/postgres/replication_stream.h"
#include "ingest/postgres/source_server.h"

namespace nyala {

/// Transactions become visible in another order than that of the log. A snapshot has a position if
/// each one that it does not see changes the copied tables only after all that it sees.
class SnapshotLocator {
 public:
  /// `stream` must start at `start_lsn`, have no end, and outlive the object.
  SnapshotLocator(ReplicationStream& stream, Lsn start_lsn, std::set<uint32_t> table_oids)
      : stream_(stream),
        table_oids_(std::move(table_oids)),
        read_lsn_(start_lsn),
        visible_lsn_(start_lsn) {}

  /// Reads the stream up to `end_lsn`, which must follow every commit that `visibility` includes.
  /// Each call needs a later snapshot than the previous one.
  Result<void> read_stream(const TransactionVisibility& visibility, Lsn end_lsn);

  // These are of the last snapshot.

  /// Returns nothing if the snapshot has no position.
  std::optional<Lsn> find_position() const;
  /// Returns the transactions before `position` that the snapshot does not see.
  std::vector<uint32_t> list_invisible_ids(Lsn position) const;
  /// True if the stream has delivered a transaction that the snapshot sees.
  bool has_visible_transaction() const { return has_visible_transaction_; }

 private:
  struct InvisibleTransaction {
    uint32_t id = 0;
    Lsn end_lsn;
    bool changes_copied_table = false;
  };

  Result<bool> changes_copied_table(const SourceTransaction& transaction) const;
  void add_visible_commit(Lsn end_lsn);

  ReplicationStream& stream_;
  const std::set<uint32_t> table_oids_;
  Lsn read_lsn_;
  /// The end of the last visible transaction, or else the start of the stream.
  Lsn visible_lsn_;
  bool has_visible_transaction_ = false;
  /// In commit order.
  std::vector<InvisibleTransaction> invisible_transactions_;
};

}  // namespace nyala
