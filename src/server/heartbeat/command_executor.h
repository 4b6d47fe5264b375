// Executes the master's commands on a tablet server.
#pragma once

#include "server/heartbeat/heartbeater.h"
#include "server/heartbeat/table_command_queue.h"

namespace nyala {

/// Failures are only logged: the master repeats a command until a report shows its effect.
/// Thread ownership: the event loop.
class CommandExecutor {
 public:
  /// Registers the RPC handlers. All references must outlive this object.
  CommandExecutor(ServerCore& core, TabletService& service, FenceStore& fence_store,
                  Heartbeater& heartbeater);

 private:
  using SharedTable = std::shared_ptr<const pb::TableDefinition>;

  void execute_commands(pb::ExecuteCommandsRequest request);
  Result<void> execute_command(std::span<const SharedTable> tables,
                               const pb::TabletCommand& command);
  /// For a creation or a schema change.
  Result<void> enqueue_command(std::span<const SharedTable> tables, uint32_t table_index,
                               const pb::TabletCommand& command);
  // These two call `on_done` unless they return an error.
  Result<void> create_replica(TabletId tablet_id, const pb::TableDefinition& table,
                              const pb::CreateReplica& command,
                              const std::function<void()>& on_done);
  Result<void> alter_schema(TabletId tablet_id, const pb::TableDefinition& table,
                            const pb::AlterSchema& command, const std::function<void()>& on_done);
  void create_timestamp_replica(TabletId tablet_id, const pb::CreateTimestampReplica& command);
  void delete_replica(TabletId tablet_id, const pb::DeleteReplica& command);
  Result<Replica*> find_leader(TabletId tablet_id);
  /// Returns a callback that logs a failure and reports the tablet.
  CompletionCallback make_completion(TabletId tablet_id);

  ServerCore& core_;
  TabletService& service_;
  FenceStore& fence_store_;
  Heartbeater& heartbeater_;
  TableCommandQueue queue_;
};

}  // namespace nyala
