// Keeps a directory below the oldest supported version unchanged until its cluster is upgraded.
#pragma once

#include <map>

#include "protocol/version_methods.h"
#include "server/server.h"
#include "server/server.pb.h"

namespace nyala {

/// Its cluster cannot run beside this program, and opening it converts files. The barrier runs in
/// place of the server and only reads, so the earlier release can still be started.
///
/// It opens once a master of the same cluster has converted its directory. The first master's opens
/// once a majority of the masters and of their tablet servers run this release at the same time.
/// Thread ownership: the event loop. Destroy it after Environment::stop_tasks.
class UpgradeBarrier {
 public:
  /// Locks the directory and listens. Returns null if the directory needs no conversion.
  static Result<std::unique_ptr<UpgradeBarrier>> start_barrier(Environment& environment,
                                                               const ServerOptions& options);

  bool is_open() const;
  /// Requires is_open. Stores the oldest supported version, after which no earlier one can start.
  Result<void> convert_directory();
  /// Says which servers are missing, and what the operator can do.
  std::string describe_wait() const;

 private:
  UpgradeBarrier(Environment& environment, const ServerOptions& options,
                 const pb::ServerIdentity& identity, const pb::WitnessState& witness_state);

  void register_handlers();
  void poll_server(const Address& address);
  void record_tablet_server(const pb::ProcessVersion& version);
  bool is_upgraded_peer(const pb::ProcessVersion& version) const;
  bool is_recent(MonotonicTime contact_time) const;
  size_t count_upgraded_masters() const;
  size_t count_upgraded_tablet_servers() const;
  size_t count_tablet_servers() const;

  EventLoop& loop_;
  FileSystem& file_system_;
  const std::string identity_path_;
  pb::ServerIdentity identity_;
  const bool is_master_;
  const pb::ProcessVersion local_version_;
  const google::protobuf::RepeatedPtrField<pb::Member> tablet_servers_;
  /// Without this server.
  std::vector<Address> master_addresses_;
  RpcServer rpc_server_;
  RpcClient rpc_client_;
  std::map<Address, MonotonicTime> master_contact_times_;
  std::map<ServerId, MonotonicTime> tablet_server_contact_times_;
  std::map<Address, std::string> errors_;
  bool is_released_ = false;
};

}  // namespace nyala
