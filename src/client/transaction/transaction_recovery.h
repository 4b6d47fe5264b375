// The termination protocol, which a tablet's leader runs in place of a failed coordinator.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "client/operation.h"
#include "client/table.h"
#include "io/environment.h"
#include "protocol/transaction_protocol.h"

namespace nyala {

namespace client_internal {
struct Context;
struct RemoteTable;
}  // namespace client_internal

/// A transaction that a tablet has prepared, or has committed and not forgotten.
struct RecoveryRequest {
  TransactionId id;
  Timestamp attempt_time;
  TableId table_id;
  TabletId tablet_id;
  /// See TabletStep::participants.
  SharedBytes participants;
  bool is_committed = false;
  /// The tablet is being deleted.
  bool is_closed = false;
};

/// The home fences itself and then the others. The transaction commits if one of them has the
/// coordinator's commit, and otherwise aborts. The home logs that decision first, and then sends
/// the one that its log holds, so any number of recoveries may overlap. Every other participant
/// only asks the home. It knows no other participant, so it asks every tablet of the cluster if the
/// home was deleted without resolving its transactions. Thread ownership: the event loop.
class TransactionRecovery {
 public:
  TransactionRecovery(Environment& environment, std::vector<Address> master_addresses,
                      ClusterId cluster_id, Address local_address);
  ~TransactionRecovery();

  /// Takes a few seconds at most. The transaction may still be unresolved after a success.
  void recover_transaction(RecoveryRequest request, Callback<void> on_done);

 private:
  class Run;

  void fetch_addresses(const std::vector<TabletId>& tablet_ids);

  /// Stands for every participant's table, and is never refreshed: the catalog does not list a
  /// tablet that is being deleted, but that one must still be asked.
  const std::unique_ptr<client_internal::RemoteTable> unlisted_table_;
  /// The voters that were fetched after a failure, in case the tablets have moved.
  std::map<TabletId, std::vector<Address>> fetched_addresses_;
  std::set<TabletId> fetching_ids_;
  const std::unique_ptr<client_internal::Context> context_;
  const Address local_address_;
};

}  // namespace nyala
