#include "server/heartbeat/command_executor.h"

#include <spdlog/spdlog.h>

#include "protocol/heartbeat_methods.h"
#include "raft/recovery_epoch.h"
#include "server/heartbeat/membership_conversion.h"

namespace nyala {
namespace {

bool may_have_entry(const ReplicaStatus& status) {
  if (status.state == ReplicaState::kFailed || status.state == ReplicaState::kTombstone)
    return false;
  return status.last_index || status.state != ReplicaState::kRunning;
}

}  // namespace

CommandExecutor::CommandExecutor(ServerCore& core, TabletService& service, FenceStore& fence_store,
                                 Heartbeater& heartbeater)
    : core_(core),
      service_(service),
      fence_store_(fence_store),
      heartbeater_(heartbeater),
      queue_(core.get_environment().get_loop()) {
  core.get_rpc_server().register_handler(
      kExecuteCommandsMethod, PeerRole::kServer, [this](SharedBytes bytes, RpcResponder) {
        auto request = parse_message<pb::ExecuteCommandsRequest>(bytes.get_view());
        if (request && request->server_id() == core_.get_server_id().value) {
          execute_commands(*std::move(request));
        }
      });
}

void CommandExecutor::execute_commands(pb::ExecuteCommandsRequest request) {
  core_.get_stale_disk_detector().observe_catalog_version(request.catalog_version());
  // New tablets must stamp their writes above those of the tablets that they replace or extend.
  core_.get_host().observe_server_timestamp({request.timestamp()});
  fence_store_.observe_timestamp_voters(request.timestamp_route());
  std::vector<SharedTable> tables;
  for (pb::TableDefinition& table : *request.mutable_tables()) {
    core_.get_host().observe_server_timestamp(
        {std::max(table.earliest_snapshot(), table.change_timestamp())});
    tables.push_back(std::make_shared<const pb::TableDefinition>(std::move(table)));
  }
  for (const pb::TabletCommand& command : request.commands()) {
    if (command.tablet_id() <= kCatalogTabletId.value) continue;
    if (Result<void> started = execute_command(tables, command); !started) {
      make_completion({command.tablet_id()})(std::move(started));
    }
  }
}

Result<void> CommandExecutor::execute_command(std::span<const SharedTable> tables,
                                              const pb::TabletCommand& command) {
  const TabletId tablet_id{command.tablet_id()};
  switch (command.command_case()) {
    case pb::TabletCommand::kCreateReplica:
      return enqueue_command(tables, command.create_replica().table_index(), command);
    case pb::TabletCommand::kCreateTimestampReplica:
      create_timestamp_replica(tablet_id, command.create_timestamp_replica());
      return {};
    case pb::TabletCommand::kDeleteReplica:
      queue_.cancel_command(tablet_id);
      delete_replica(tablet_id, command.delete_replica());
      return {};
    case pb::TabletCommand::kAlterSchema:
      return enqueue_command(tables, command.alter_schema().table_index(), command);
    case pb::TabletCommand::kSplitTablet:
      service_.split_tablet(tablet_id, command.split_tablet());
      heartbeater_.report_tablet(tablet_id);
      return {};
    case pb::TabletCommand::kAddVacantReplica:
      core_.get_host().add_vacant_replica(tablet_id);
      return {};
    case pb::TabletCommand::kDescribeTablet:
      heartbeater_.describe_tablet(tablet_id);
      return {};
    case pb::TabletCommand::kChangeMembership: {
      ASSIGN_OR_RETURN(const auto change, convert_from_message(command.change_membership()));
      ASSIGN_OR_RETURN(Replica * leader, find_leader(tablet_id));
      if (command.change_membership().has_promote_learner())
        core_.get_stale_disk_detector().share_disk_generations();
      leader->change_configuration(change, make_completion(tablet_id));
      return {};
    }
    case pb::TabletCommand::kForceSingleVoter:
      core_.get_host().force_single_voter(
          tablet_id, {command.force_single_voter().expected_index()},
          command.force_single_voter().min_recovery_epoch(), make_completion(tablet_id));
      return {};
    default:
      return make_error(ErrorCode::kUnsupported, "unknown command");
  }
}

Result<void> CommandExecutor::enqueue_command(std::span<const SharedTable> tables,
                                              uint32_t table_index,
                                              const pb::TabletCommand& command) {
  if (table_index >= tables.size()) {
    return make_error(ErrorCode::kInvalidArgument, "table_index={} table_count={}", table_index,
                      tables.size());
  }
  const TabletId tablet_id{command.tablet_id()};
  const SharedTable& table = tables[table_index];
  queue_.add_command(tablet_id, table->schema().size(),
                     [this, tablet_id, table, command](const std::function<void()>& on_done) {
                       Result<void> started =
                           command.has_create_replica()
                               ? create_replica(tablet_id, *table, command.create_replica(),
                                                on_done)
                               : alter_schema(tablet_id, *table, command.alter_schema(), on_done);
                       if (started) return;
                       make_completion(tablet_id)(std::move(started));
                       on_done();
                     });
  return {};
}

Result<void> CommandExecutor::alter_schema(TabletId tablet_id, const pb::TableDefinition& table,
                                           const pb::AlterSchema& command,
                                           const std::function<void()>& on_done) {
  ASSIGN_OR_RETURN(Replica * leader, find_leader(tablet_id));
  service_.alter_schema(*leader, table, command, on_done);
  heartbeater_.report_tablet(tablet_id);
  return {};
}

Result<void> CommandExecutor::create_replica(TabletId tablet_id, const pb::TableDefinition& table,
                                             const pb::CreateReplica& command,
                                             const std::function<void()>& on_done) {
  Configuration configuration = convert_from_message(command.membership());
  RETURN_IF_ERROR(validate_configuration(configuration));
  ASSIGN_OR_RETURN(std::string metadata,
                   service_.encode_replica_metadata(table, command.partition()));
  core_.get_host().create_replica(tablet_id, std::move(configuration), std::move(metadata),
                                  [this, tablet_id, on_done](Result<void> created) {
                                    make_completion(tablet_id)(std::move(created));
                                    on_done();
                                  });
  return {};
}

void CommandExecutor::create_timestamp_replica(TabletId tablet_id,
                                               const pb::CreateTimestampReplica& command) {
  core_.get_host().observe_server_timestamp({command.min_timestamp()});
  pb::TimestampTabletState state;
  *state.mutable_fence() = command.fence();
  core_.get_host().create_replica(tablet_id, convert_from_message(command.membership()),
                                  encode_timestamp_state(state), make_completion(tablet_id));
}

void CommandExecutor::delete_replica(TabletId tablet_id, const pb::DeleteReplica& command) {
  const auto status = core_.get_host().get_replica_status(tablet_id);
  if (command.recovery_epoch() != 0) {
    if (!status) return;
    // A repeated command must not cancel a copy. The master's view can be stale too, since a change
    // of last_term triggers no report.
    if (status->configuration.members.empty() ||
        get_recovery_epoch(status->last_term) >= command.recovery_epoch()) {
      return heartbeater_.report_tablet(tablet_id);
    }
    return core_.get_host().discard_replica(tablet_id, make_completion(tablet_id));
  }
  if (!command.is_dropped()) {
    return core_.get_host().remove_replica(tablet_id, {command.membership_index()},
                                           make_completion(tablet_id));
  }
  auto drop_replica = [this, tablet_id] {
    heartbeater_.suspend_reports(tablet_id);
    core_.get_host().drop_replica(tablet_id, [this, tablet_id](Result<void> dropped) {
      heartbeater_.resume_reports(tablet_id);
      if (dropped) heartbeater_.report_dropped_tablet(tablet_id);
      make_completion(tablet_id)(std::move(dropped));
    });
  };
  // A new leading master has to learn of an earlier drop. Without this replica, the others may be
  // unable to drain.
  const bool is_dropped = status && status->state == ReplicaState::kDropped;
  const bool must_drain =
      command.must_drain() || (command.requires_empty_log() && status && may_have_entry(*status));
  if (!must_drain || is_dropped) return drop_replica();
  // A creation in progress has not been reported yet. That a replica does not exist, as for a
  // planned split, the masters conclude only from later heartbeats.
  if (!status || status->state == ReplicaState::kOpening) heartbeater_.report_tablet(tablet_id);
  service_.drain_tablet(tablet_id, command, std::move(drop_replica));
}

Result<Replica*> CommandExecutor::find_leader(TabletId tablet_id) {
  Replica* replica = core_.get_host().find_replica(tablet_id);
  if (replica != nullptr && replica->is_leader()) return replica;
  return make_error(ErrorCode::kNotLeader, "this server does not lead the tablet");
}

CompletionCallback CommandExecutor::make_completion(TabletId tablet_id) {
  return [this, tablet_id](Result<void> result) {
    if (!result) {
      spdlog::info("master command failed: tablet_id={}: {}", tablet_id, result.error());
    }
    heartbeater_.report_tablet(tablet_id);
  };
}

}  // namespace nyala
