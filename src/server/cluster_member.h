// A tablet server's membership in the cluster: its identity, the check for an old disk, its
// RpcServer and ReplicaHost, heartbeats, and the execution of the master's commands.
#pragma once

#include <memory>
#include <string>

#include "protocol/heartbeat.pb.h"
#include "server/server.h"
#include "server/timestamp_membership.h"

namespace nyala {

struct TabletSummary {
  /// The applied version.
  uint32_t schema_version = 0;
  uint64_t row_count = 0;
  uint64_t disk_bytes = 0;
  /// See pb::TabletReport.
  bool is_closed = false;
  /// See pb::TabletStatistics.
  uint64_t pinned_bytes = 0;
  uint64_t applied_bytes = 0;
  uint64_t row_bytes = 0;
  /// See pb::TabletReport.
  TabletId origin_id;
  uint32_t subbucket = 0;
  uint32_t logged_schema_version = 0;
  /// See pb::TabletStatistics.
  uint64_t foreign_bytes = 0;
};

/// What the tablet server supplies to ClusterMember. These methods run on the event loop.
class TabletService {
 public:
  virtual ~TabletService() = default;

  /// Called once, after the disk has been verified and just before ReplicaHost::start_replication.
  /// Register the data handlers here. Both arguments live as long as the ClusterMember.
  virtual void start_service(RpcServer& rpc_server, ReplicaHost& host) = 0;
  /// Returns the `metadata` argument of StateMachineFactory::create_state, deterministically.
  virtual Result<std::string> encode_replica_metadata(const pb::TableDefinition& table,
                                                      const pb::Partition& partition) = 0;
  /// Proposes the schema and history window of `table` on a leader, unless it has that version or
  /// a later one. Versions may be skipped. The master repeats the command until it has an effect.
  /// `on_done` runs once that entry has been applied or has failed, or at once without an entry.
  virtual void alter_schema(Replica& replica, const pb::TableDefinition& table,
                            const pb::AlterSchema& command,
                            const std::function<void()>& on_done) = 0;
  /// Calls `on_drained` once the tablet may be deleted, because no other tablet depends on its
  /// transactions. It may never do so: the master repeats the command.
  virtual void drain_tablet(TabletId tablet_id, const pb::DeleteReplica& command,
                            Task on_drained) = 0;
  virtual void split_tablet(TabletId tablet_id, const pb::SplitTablet& command) = 0;
  /// Returns the state for a report. The service reports the tablet again when it has changed.
  virtual pb::SplitState report_split_state(TabletId tablet_id) = 0;
  /// Starts a fetch from the timestamp tablet, for its side effects.
  virtual void fetch_timestamp() = 0;
  virtual pb::TabletDescription describe_tablet(Replica& replica) = 0;
  /// Must be cheap; the counts may be estimates.
  virtual TabletSummary get_tablet_summary(Replica& replica) = 0;
  /// Sets the fields about memory.
  virtual pb::ServerCapacity get_capacity() const { return {}; }
  virtual const std::vector<pb::OpenScans>& get_open_scans() const = 0;
  /// These two see each heartbeat, after start_service.
  virtual void prepare_heartbeat(pb::HeartbeatRequest& request) {}
  virtual void apply_heartbeat(const pb::HeartbeatResponse& response) {}
};

class MasterClient;

class ClusterMember : public Server {
 public:
  /// Locks and opens the data directory, recovers the WAL and starts listening. The rest of the
  /// start is asynchronous. `factory` and `service` must outlive the result.
  static Result<std::unique_ptr<ClusterMember>> start_member(Environment& environment,
                                                             const ServerOptions& options,
                                                             StateMachineFactory& factory,
                                                             TabletService& service);

  /// Reports the tablet to the master soon. Call it after applying a schema change.
  virtual void report_tablet(TabletId tablet_id) = 0;
  virtual MasterClient& get_master_client() = 0;
  /// False also for a server that no heartbeat response has listed yet.
  virtual bool is_tablet_server(const Address& address) const = 0;
  virtual TimestampMembership& get_timestamp_membership() = 0;
  /// Final once start_service has been called.
  virtual ServerId get_server_id() const = 0;
};

}  // namespace nyala
