// The work of the leading master: it keeps the cluster view, runs the reconciler, and holds the
// requests that wait for a condition.
#pragma once

#include <optional>

#include "master/catalog/catalog_replica.h"
#include "master/placement/command_dispatcher.h"

namespace nyala {

/// Thread ownership: the event loop. Every method but set_leadership requires that this master
/// leads.
class Coordinator {
 public:
  /// The references must outlive this object.
  Coordinator(Environment& environment, const MasterOptions& options, CatalogReplica& replica);

  /// Starts a term with an empty view, or ends one and fails the waiting requests with kNotLeader.
  void set_leadership(bool is_leader);
  /// Runs a pass soon, and first a short one for the tables whose changes are not yet in effect.
  /// Call it after the catalog or the view has changed.
  void schedule_pass();
  /// While set, no pass runs: its plan would take the catalog for one that has missed nothing.
  void set_recovery_pending(bool is_pending) { is_recovery_pending_ = is_pending; }
  /// Like schedule_pass, after a change that ChangeTracker does not detect.
  void schedule_full_pass();

  Environment& get_environment() { return environment_; }
  const MasterOptions& get_options() const { return options_; }
  const Catalog& get_catalog() const { return replica_.get_catalog(); }
  /// Returns the view at the current time.
  ClusterView& get_view();
  ReconcilerState& get_reconciler_state() { return term_->reconciler_state; }
  /// As of the last pass, every tablet was fully replicated.
  bool is_fully_replicated() const { return term_->is_fully_replicated; }
  /// HeartbeatResponse.relay_addresses, as of the last pass.
  const std::set<Address>& get_relay_addresses() const { return term_->relay_addresses; }
  /// See pb::HeartbeatResponse. The proxies are those of the last pass.
  pb::TimestampRoute get_timestamp_route() const;
  bool is_timestamp_tablet_growing() const;
  /// Catalog::list_retired_ids, which every server asks for after a drop.
  const std::vector<pb::IdRange>& get_retired_ids();
  /// Returns the relays for the tablet server at `address`: the tablet servers that report a
  /// working link to it, or else the live ones, and then the other masters.
  std::vector<Address> list_peer_addresses(const Address& address) const;

  /// Runs `on_done` with success, possibly inside this call, once `is_satisfied` holds or `timeout`
  /// has elapsed. The condition is checked after each pass and in check_waiters.
  /// Errors: kNotLeader, kResourceExhausted.
  void wait_until(std::function<bool()> is_satisfied, Duration timeout, CompletionCallback on_done);
  void check_waiters();

 private:
  struct Waiter {
    std::function<bool()> is_satisfied;
    CompletionCallback on_done;
    TimerId timer;
  };

  struct TermState {
    ClusterView view;
    ReconcilerState reconciler_state;
    /// By the last pass.
    int64_t examined_count = 0;
    bool is_fully_replicated = false;
    std::set<Address> relay_addresses;
    pb::TimestampRoute timestamp_proxies;
    /// A retired ID stays retired, so the count identifies the ranges.
    uint64_t retired_id_count = 0;
    std::vector<pb::IdRange> retired_ids;
    MonotonicTime next_position_update_time;
    /// The tables that the DDL log through `examined_version` has changed, until they are ready.
    std::set<TableId> changing_table_ids;
    uint64_t examined_version = 0;
    MonotonicTime change_time;
    MonotonicTime next_table_pass_time;
    /// Every master has the allocation of the IDs below this one.
    TabletId unreplicated_id;
    /// The same holds for `awaited_id` once they all have the entry at `awaited_index`.
    TabletId awaited_id;
    LogIndex awaited_index;
  };

  void start_pass_timer(Duration delay);
  void run_pass();
  TabletId find_unreplicated_id();
  void schedule_table_pass();
  void run_table_pass();
  /// Removes the tables whose changes are in effect, and returns the tablet count of the others.
  size_t remove_ready_tables();
  /// Another pass follows an update that `changes_tablets`.
  void commit_update(pb::CatalogEntry::UpdateCluster update, bool changes_tablets);
  void add_wal_positions(pb::CatalogEntry::UpdateCluster& update);
  void update_server_health(const pb::TabletHealth& health);
  void finish_waiter(uint64_t waiter_id, Result<void> result);

  Environment& environment_;
  EventLoop& loop_;
  const MasterOptions& options_;
  CatalogReplica& replica_;
  CommandDispatcher dispatcher_;
  prometheus::Counter& examined_tablet_counter_;
  std::optional<TermState> term_;
  TimerId pass_timer_;
  TimerId table_pass_timer_;
  MonotonicTime pass_deadline_;
  MonotonicTime last_pass_time_;
  /// A pass would repeat the decisions of an update that is not yet applied.
  bool is_update_pending_ = false;
  bool is_recovery_pending_ = false;
  uint64_t last_waiter_id_ = 0;
  std::map<uint64_t, Waiter> waiters_;
};

}  // namespace nyala
