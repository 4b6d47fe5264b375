// The termination protocol, which a tablet's leader runs in place of a failed coordinator.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/operation.h"
#include "client/table.h"
#include "io/environment.h"
#include "protocol/transaction_protocol.h"

namespace nyala {

namespace client_internal {
struct Context;
struct RemoteTable;
struct RemoteTablet;
class Timer;
}  // namespace client_internal

/// A transaction that a tablet has prepared, or has committed and not forgotten.
struct RecoveryRequest {
  TransactionId id;
  Timestamp attempt_time;
  TableId table_id;
  TabletId tablet_id;
  /// See TabletStep::participants.
  SharedBytes participants;
  /// See TransactionHeader.
  Timestamp min_commit_time;
  bool is_committed = false;
  /// The tablet is being deleted.
  bool is_closed = false;
};

/// The home fences itself and then the others. The transaction commits if one of them has the
/// coordinator's commit, or if all have timely votes and keep them until they are pinned. Otherwise
/// it aborts. The home logs that decision first, and then sends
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

  /// Sets the replicas of `tablet` to its fetched voters, followed by `addresses`.
  void assign_addresses(client_internal::RemoteTablet& tablet,
                        const std::vector<Address>& addresses);
  void schedule_address_fetch();
  /// Updates all remote_tablets_ with one request, and repeats that until none is left.
  void fetch_addresses();

  /// Stands for every participant's table, and is never refreshed: the catalog does not list a
  /// tablet that is being deleted, but that one must still be asked.
  const std::unique_ptr<client_internal::RemoteTable> unlisted_table_;
  /// The voters that were fetched during slow recoveries, in case the tablets have moved.
  std::map<TabletId, std::vector<Address>> fetched_addresses_;
  /// The other participants of the running recoveries.
  std::vector<std::weak_ptr<client_internal::RemoteTablet>> remote_tablets_;
  /// fetch_timer_ or the request is pending.
  bool is_fetch_scheduled_ = false;
  const std::unique_ptr<client_internal::Context> context_;
  const std::unique_ptr<client_internal::Timer> fetch_timer_;
  const Address local_address_;
};

}  // namespace nyala
