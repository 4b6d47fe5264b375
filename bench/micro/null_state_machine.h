// A state machine that does nothing, for measuring replication by itself.
#pragma once

#include <map>

#include "replication/replica_host.h"

namespace nyala {

/// Has no state to lose, so everything applied counts as flushed.
class NullStateMachine final : public StateMachine {
 public:
  /// `files` are the contents of every checkpoint.
  NullStateMachine(LogIndex applied_index, std::vector<CheckpointFile> files)
      : applied_index_(applied_index), files_(std::move(files)) {}

  void start_replica(Replica& replica) override { replica_ = &replica; }
  void apply_entries(std::span<const LogEntry> entries) override {
    replica_->report_applied(applied_index_ = entries.back().index);
  }
  LogIndex get_flushed_index() const override { return applied_index_; }
  void request_flush() override {}
  void create_checkpoint(std::move_only_function<void(Result<Checkpoint>)> on_done) override {
    on_done(Checkpoint{applied_index_, "", files_});
  }
  void stop_replica(Task on_stopped) override { on_stopped(); }

 private:
  Replica* replica_ = nullptr;
  LogIndex applied_index_;
  const std::vector<CheckpointFile> files_;
};

/// Supports copies only on one thread, as in simulation, and no restart.
class NullStateMachineFactory final : public StateMachineFactory {
 public:
  Result<void> create_state(TabletId, const std::string&, std::string_view) override { return {}; }
  Result<void> install_checkpoint(TabletId tablet_id, const std::string&, LogIndex index,
                                  std::string_view) override {
    installed_indexes[tablet_id] = index;
    return {};
  }
  Result<std::unique_ptr<StateMachine>> open_state(TabletId tablet_id,
                                                   const std::string&) override {
    const auto installed = installed_indexes.find(tablet_id);
    return std::make_unique<NullStateMachine>(
        installed == installed_indexes.end() ? LogIndex{} : installed->second, checkpoint_files);
  }

  std::vector<CheckpointFile> checkpoint_files;
  std::map<TabletId, LogIndex> installed_indexes;
};

}  // namespace nyala
