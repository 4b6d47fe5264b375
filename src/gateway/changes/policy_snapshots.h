// Chooses the snapshots at which a change scan evaluates policies. A role may see a row version
// only if it could have selected it then, so the subqueries must read the same state as the row.
// Requires C++ mode.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/scan.h"
#include "client/table.h"
#include "gateway/postgres.h"

namespace nyala {

class PolicySnapshots {
 public:
  PolicySnapshots(Relation relation, Timestamp since, Timestamp until);

  /// For the row versions of the two ends of the scan. They are equal if the policies give the same
  /// result for every row at both.
  Timestamp get_since() const { return since_; }
  Timestamp get_until() const { return until_; }

  /// Call it before a policy reads `table` at one of those. Returns the role that counts as having
  /// chosen `timestamp`, or InvalidOid if the table is still the same. Throws SQLSTATE 72000 if it
  /// has lost the history.
  Oid find_chooser(const TableHandle& table, Timestamp timestamp);

 private:
  enum class TableHistory : uint8_t { kUnchanged, kChanged, kLost };

  static TableHistory compare_snapshots(const TableHandle& table, Timestamp since, Timestamp until);
  /// Compares with the latest snapshot, once.
  TableHistory get_history(const TableHandle& table, Timestamp timestamp);

  /// The owner has written the policies, and so decides which functions they call.
  const Oid owner_id_;
  Timestamp since_;
  Timestamp until_;
  std::map<std::pair<TableId, Timestamp>, TableHistory> histories_;
  std::vector<std::unique_ptr<SnapshotLease>> leases_;
};

}  // namespace nyala
