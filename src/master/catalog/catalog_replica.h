// This master's replica of the catalog: its Raft state machine and its checkpoint file.
#pragma once

#include <functional>

#include "master/catalog/catalog.h"
#include "replication/replica_host.h"

namespace nyala {

/// Outlives the state machines that the host creates and destroys, and refers to the running one.
/// Thread ownership: the event loop, except for the StateMachineFactory methods.
class CatalogReplica final : public StateMachineFactory {
 public:
  struct Callbacks {
    /// See StateMachine::handle_leadership_change.
    std::function<void(bool is_leader)> on_leadership_change;
    /// Runs on every replica after entries were applied.
    std::function<void(const Catalog&)> on_apply;
  };

  CatalogReplica(Environment& environment, Callbacks callbacks)
      : environment_(environment), callbacks_(std::move(callbacks)) {}

  /// True if this replica believes that it leads, and has applied every entry of earlier terms.
  bool is_leader() const { return is_leader_; }
  /// Returns null unless the replica runs. A follower's catalog may be stale.
  const Catalog* find_catalog() const;
  /// These require is_leader().
  const Catalog& get_catalog() const;
  Replica& get_replica();
  /// `on_done` gets the result of Catalog::apply_entry or an error of Replica::propose_entry,
  /// possibly inside this call. This replica may have stopped leading by then.
  void propose_entry(const pb::CatalogEntry& entry, CompletionCallback on_done);

  /// `metadata` is a pb::CatalogState.
  Result<void> create_state(TabletId tablet_id, const std::string& directory,
                            std::string_view metadata) override;
  Result<void> install_checkpoint(TabletId tablet_id, const std::string& directory, LogIndex index,
                                  std::string_view metadata) override;
  Result<std::unique_ptr<StateMachine>> open_state(TabletId tablet_id,
                                                   const std::string& directory) override;

 private:
  class Machine;

  void set_leadership(bool is_leader);

  Environment& environment_;
  const Callbacks callbacks_;
  Machine* machine_ = nullptr;
  bool is_leader_ = false;
};

}  // namespace nyala
