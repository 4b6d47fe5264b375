// Executes the master's commands on a tablet server.
#pragma once

#include "server/heartbeater.h"

namespace nyala {

/// Failures are only logged: the master repeats a command until a report shows its effect.
/// Thread ownership: the event loop.
class CommandExecutor {
 public:
  /// Registers the RPC handlers. All references must outlive this object.
  CommandExecutor(ServerCore& core, TabletService& service, Heartbeater& heartbeater);

 private:
  void raise_fence(const SharedBytes& bytes, RpcResponder responder);
  void execute_commands(const pb::ExecuteCommandsRequest& request);
  Result<void> execute_command(const pb::ExecuteCommandsRequest& request,
                               const pb::TabletCommand& command);
  Result<void> create_replica(TabletId tablet_id, const pb::TableDefinition& table,
                              const pb::CreateReplica& command);
  void delete_replica(TabletId tablet_id, const pb::DeleteReplica& command);
  Result<Replica*> find_leader(TabletId tablet_id);
  /// Returns a callback that logs a failure and reports the tablet.
  CompletionCallback make_completion(TabletId tablet_id);

  ServerCore& core_;
  TabletService& service_;
  Heartbeater& heartbeater_;
};

}  // namespace nyala
