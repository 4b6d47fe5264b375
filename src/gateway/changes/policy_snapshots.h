// Chooses the snapshots at which a change scan evaluates policies. A role may see a row version
// only if it could have selected it then, so the subqueries must read the same state as the row.
// Requires C++ mode.
#pragma once

#include <memory>
#include <vector>

#include "client/scan.h"
#include "gateway/postgres.h"

namespace nyala {

struct PolicySnapshots {
  /// For the row versions of the two ends of the scan.
  Timestamp since;
  Timestamp until;
  /// See StatementContext::policy_chooser_id.
  Oid chooser_id = InvalidOid;
  std::vector<std::unique_ptr<SnapshotLease>> leases;
};

/// The two timestamps are equal if the policies give the same result for every row at both ends.
/// Throws SQLSTATE 72000 if a table that the policies read has lost the history.
PolicySnapshots choose_policy_snapshots(Relation relation, Timestamp since, Timestamp until);

}  // namespace nyala
