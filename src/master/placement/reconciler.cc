#include "master/placement/reconciler.h"

#include <algorithm>

#include "master/catalog/table_change.h"
#include "master/console/cluster_report.h"
#include "master/membership/former_tablets.h"
#include "master/membership/unlisted_tablets.h"
#include "master/placement/membership_planner.h"
#include "master/placement/membership_steps.h"
#include "master/placement/placement.h"
#include "master/placement/timestamp_placement.h"
#include "master/split/split_planner.h"
#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

/// A running server finds a new leading master within this time.
constexpr Duration kReportTimeout = std::chrono::seconds(2);
/// The searches for balancing moves are this far apart while replicas move. One that finds no move
/// may examine every replica, and so is followed by the second interval.
constexpr Duration kBalancingIntervalPerServer = std::chrono::microseconds(200);
constexpr Duration kBalancingIntervalPerTablet = std::chrono::microseconds(30);

bool has_dropped_replica(const TabletView& tablet_view) {
  return std::ranges::contains(tablet_view.replicas, pb::REPLICA_STATE_DROPPED,
                               &ReplicaView::state);
}

/// A creation that failed, as on a full disk, leaves a failed replica without a log.
bool is_missing(const ReplicaView* replica) {
  return replica == nullptr || (replica->state == pb::REPLICA_STATE_FAILED && !replica->last_index);
}

/// True if `nyala recover` has restarted the group without `replica`, whose log may have diverged.
/// Its current term can be the recovered group's, which it adopts when it verifies its disk.
bool is_replica_abandoned(const pb::TabletRecord& tablet, const ReplicaView* replica) {
  return replica != nullptr && replica->membership_index &&
         get_recovery_epoch(replica->last_term) < tablet.recovery_epoch() &&
         !find_member(tablet.membership(), replica->server_id);
}

class ReconciliationPass {
 public:
  ReconciliationPass(const Catalog& catalog, ClusterView& view, const MasterOptions& options,
                     ReconcilerState& state)
      : catalog_(catalog),
        view_(view),
        options_(options),
        state_(state),
        is_view_complete_(is_view_complete(catalog, view)),
        load_(catalog, view, options, ClusterLoad::Scope::kServers) {}

  ReconciliationPlan run_cluster_pass() && {
    const TabletSelection& selection = selection_.emplace(
        state_.change_tracker.select_tablets(catalog_, view_, load_, state_.replica_index));
    plan_.examined_count = selection.tablet_ids.size();
    for (const TabletId tablet_id : selection.tablet_ids)
      state_.replica_index.update_tablet(catalog_, view_, tablet_id);
    load_.set_replicas(state_.replica_index);
    planner_.emplace(catalog_, view_, options_, load_, state_.moves);
    reconcile_timestamp_tablet();
    for (const pb::TableRecord* table : selection.tables) reconcile_table(*table);
    PlacementChecker placement(catalog_, view_);
    for (const TabletId tablet_id : selection.tablet_ids) {
      const auto entry = catalog_.get_tablets().find(tablet_id);
      if (entry == catalog_.get_tablets().end()) {
        drop_orphan_replicas(tablet_id);
      } else if (const pb::TabletRecord& tablet = entry->second; tablet.is_dropped()) {
        reconcile_dropped_tablet(tablet);
      } else if (tablet.parent_id() != 0) {
        record_membership(tablet, view_.get_tablet(tablet_id));
      } else {
        assess_tablet(tablet, placement);
      }
      if (!is_tablet_settled(catalog_, view_, tablet_id))
        state_.change_tracker.add_tablet(tablet_id);
    }
    plan_.health.set_tablet_count(state_.replica_index.get_tablet_count());
    add_timestamp_health(catalog_, view_, plan_.health);
    if (is_view_complete_) plan_splits(catalog_, view_, selection, load_, state_, plan_);
    std::erase_if(state_.drop_times, [this](const auto& entry) {
      return !catalog_.get_tablets().contains(entry.first);
    });
    plan_unlisted_tablets(catalog_, view_, load_, plan_);
    continue_recoveries();
    state_.needs_balancing |= selection.may_affect_balance;
    if (is_view_complete_) plan_moves();
    track_unfinished_work();
    for (const ServerLoad& server : load_.get_servers()) {
      view_.set_exhausted_resource(server.server_id, server.exhausted_resource);
    }
    return finish_pass();
  }

  ReconciliationPlan run_table_pass(const std::set<TableId>& table_ids) && {
    std::vector<const pb::TableRecord*> tables;
    for (const TableId table_id : table_ids) {
      const auto table = catalog_.get_tables().find(table_id);
      if (table != catalog_.get_tables().end()) tables.push_back(&table->second);
    }
    for (ServerLoad& server : load_.get_servers()) {
      server.total = state_.server_totals[server.server_id];
    }
    for (const pb::TableRecord* table : tables) reconcile_table(*table);
    if (std::ranges::any_of(table_ids,
                            [&](TableId id) { return catalog_.has_unfenced_tablets(id); })) {
      for (const TabletId tablet_id : catalog_.get_dropped_tablet_ids()) {
        // It may be deleted before the next pass over the cluster.
        if (!state_.drop_times.contains(tablet_id)) state_.change_tracker.add_tablet(tablet_id);
        reconcile_dropped_tablet(catalog_.get_tablets().at(tablet_id));
      }
    }
    return finish_pass();
  }

 private:
  /// An unhealthy tablet is examined by every pass, so the counts cover the whole cluster.
  void assess_tablet(const pb::TabletRecord& tablet, PlacementChecker& placement) {
    const pb::TableDefinition& table = catalog_.get_tables().at({tablet.table_id()}).definition();
    const bool is_healthy =
        add_tablet_health(view_, placement, tablet, table.replication_factor(), plan_.health);
    if (!is_healthy || !planner_->is_tablet_stable({tablet.tablet_id()}))
      state_.change_tracker.add_tablet({tablet.tablet_id()});
  }

  void plan_moves() {
    const PlannedMoves& moves = state_.moves;
    const size_t move_count = moves.replicas.size() + moves.leaders.size();
    // A move would cancel the split.
    for (const TabletId tablet_id : plan_.splitting_ids) {
      if (catalog_.get_tablets().at(tablet_id).first_successor_id() != 0)
        planner_->exclude_from_balancing(tablet_id);
    }
    for (const uint64_t tablet_id : plan_.update.planned_split_ids())
      planner_->exclude_from_balancing({tablet_id});
    // Balancing would take the copy slots that the remaining misplaced tablets need.
    if (!planner_->plan_required_moves() && state_.needs_balancing &&
        planner_->find_balance_wait_reason().empty()) {
      plan_.has_deferred_balancing = view_.get_time() < state_.next_balancing_time;
      if (!plan_.has_deferred_balancing) {
        planner_->plan_balancing_moves(*selection_);
        state_.needs_balancing = false;
        state_.next_balancing_time =
            view_.get_time() +
            (moves.replicas.empty()
                 ? kBalancingIntervalPerTablet * std::ssize(catalog_.get_tablets())
                 : kBalancingIntervalPerServer * std::ssize(load_.get_servers()));
      }
    }
    plan_.needs_next_pass = moves.replicas.size() + moves.leaders.size() > move_count;
  }

  void track_unfinished_work() {
    ChangeTracker& tracker = state_.change_tracker;
    for (const PlannedCommand& planned : plan_.commands)
      tracker.add_tablet({planned.command.tablet_id()});
    for (const TabletId tablet_id : plan_.splitting_ids) tracker.add_tablet(tablet_id);
    for (const TabletId id : state_.moves.replicas | std::views::keys) tracker.add_tablet(id);
    for (const TabletId id : state_.moves.leaders | std::views::keys) tracker.add_tablet(id);
    // These two change a table without an entry of the DDL log.
    for (const uint64_t table_id : plan_.update.diverged_table_ids()) tracker.add_table({table_id});
    for (const auto& expansion : plan_.update.expansions())
      tracker.add_table({expansion.table_id()});
  }

  /// Adds the counts that placement needs of the table's existing tablets, which the servers'
  /// totals include already.
  void add_table_counts(const pb::TableRecord& table) {
    const TableId table_id{table.definition().table_id()};
    for (const pb::RangeRecord& range : table.ranges()) {
      for (const TabletId tablet_id : list_tablet_ids(range)) {
        const pb::Membership& membership = catalog_.get_tablets().at(tablet_id).membership();
        for (const pb::Member& member : membership.members()) {
          ReplicaCounts& counts = load_.get_server({member.server_id()}).tables[table_id];
          ++counts.replica_count;
          counts.leader_count += member.server_id() == membership.preferred_leader();
        }
      }
    }
  }

  ReconciliationPlan finish_pass() {
    for (const ServerLoad& server : load_.get_servers()) {
      state_.server_totals[server.server_id] = server.total;
    }
    plan_.update.set_timestamp(view_.get_timestamp().value);
    return std::move(plan_);
  }

  pb::TabletCommand& add_command(ServerId server_id, TabletId tablet_id,
                                 const pb::TableDefinition* table = nullptr) {
    PlannedCommand& planned = plan_.commands.emplace_back(server_id, pb::TabletCommand(), table);
    planned.command.set_tablet_id(tablet_id.value);
    return planned.command;
  }

  void reconcile_timestamp_tablet() {
    const pb::TabletRecord& tablet = catalog_.get_timestamp_tablet();
    const TabletId tablet_id{tablet.tablet_id()};
    TabletId reported_id;
    for (const ServerLoad& server : load_.get_servers()) {
      reported_id = std::max(reported_id, view_.get_server(server.server_id).timestamp_tablet_id);
    }
    // Recovered masters can have missed a replacement of the tablet.
    if (reported_id > tablet_id ||
        (!tablet_id && is_view_complete_ && !load_.get_servers().empty())) {
      return plan_.update.set_preceding_timestamp_tablet_id(reported_id.value);
    }
    if (!tablet_id) return;
    if (!catalog_.is_timestamp_tablet_placed()) return plan_timestamp_placement(tablet_id);
    const TabletView& tablet_view = view_.get_tablet(tablet_id);
    if (record_membership(tablet, tablet_view)) return;
    for (const ServerId server_id : list_uncreated_replicas(tablet, tablet_view)) {
      auto& command = *add_command(server_id, tablet_id).mutable_create_timestamp_replica();
      *command.mutable_membership() = tablet.membership();
      *command.mutable_fence() = catalog_.get_fence();
      command.set_min_timestamp(catalog_.get_timestamp_record().min_timestamp());
    }
    delete_removed_replicas(tablet, tablet_view);
    if (is_view_complete_) change_timestamp_voters(tablet, tablet_view);
  }

  void plan_timestamp_placement(TabletId tablet_id) {
    if (!is_view_complete_ || !list_unreported_servers(catalog_, view_).empty()) return;
    pb::Membership membership = place_timestamp_tablet(load_);
    if (membership.members().empty()) return;
    plan_.update.mutable_timestamp_placement()->set_tablet_id(tablet_id.value);
    *plan_.update.mutable_timestamp_placement()->mutable_membership() = std::move(membership);
    for (const TableId table_id : list_unreported_tables(catalog_, view_))
      plan_.update.add_unreported_table_ids(table_id.value);
  }

  void change_timestamp_voters(const pb::TabletRecord& tablet, const TabletView& tablet_view) {
    const ServerList voters = load_.list_voters(tablet.membership());
    const ServerList expected_voters = choose_timestamp_voters(load_, tablet.membership());
    const ReplicaView* leader = view_.find_leader(tablet_view);
    const bool has_live_majority =
        2 * std::ranges::count_if(voters, &ServerLoad::is_live) > std::ssize(voters);
    if (!has_live_majority || (leader != nullptr && !can_add_voter(voters, expected_voters))) {
      state_.timestamp_growth_end_time = view_.get_time();
    }
    // See Catalog::record_membership.
    if (leader == nullptr || !catalog_.is_fence_enforced()) return;
    if (auto change = plan_timestamp_change(load_, view_, tablet, *leader, expected_voters)) {
      *add_command(leader->server_id, {tablet.tablet_id()}).mutable_change_membership() =
          *std::move(change);
    }
  }

  /// A replicated table must not depend on a timestamp tablet that one failure stops, unless the
  /// servers for a larger one are missing.
  bool has_timestamp_voters_for(const pb::TableDefinition& table) {
    if (!catalog_.is_timestamp_tablet_placed()) return false;
    const pb::Membership& membership = catalog_.get_timestamp_tablet().membership();
    const ServerList voters = load_.list_voters(membership);
    return voters.size() >= table.replication_factor() ||
           !can_add_voter(voters, choose_timestamp_voters(load_, membership));
  }

  void reconcile_table(const pb::TableRecord& table) {
    const bool has_unfenced_tablets =
        catalog_.has_unfenced_tablets({table.definition().table_id()});
    // Until the fence, clients get no new routes, so the tablets keep accepting the old ones.
    const uint32_t schema_version =
        has_unfenced_tablets ? 0 : get_schema_version(table.definition());
    std::optional<uint32_t> min_version;
    const pb::TableDefinition* awaited_table = nullptr;
    for (const pb::RangeRecord& range : table.ranges()) {
      if (!range.has_initial_table_index()) continue;
      const pb::TableDefinition& initial_table = table.initial_tables(range.initial_table_index());
      // New tablets must not accept writes while a client that does not know them can still
      // complete a read of the others.
      const auto may_start_tablet = [&] {
        if (!min_version) min_version = find_min_schema_version(table);
        return *min_version >= get_schema_version(initial_table);
      };
      for (const pb::RangeTablet& listed : range.tablets()) {
        const TabletId tablet_id{listed.tablet_id()};
        if (selection_ && !selection_->contains_id(tablet_id)) continue;
        const pb::TabletRecord& tablet = catalog_.get_tablets().at(tablet_id);
        const TabletView& tablet_view = view_.get_tablet(tablet_id);
        if (record_membership(tablet, tablet_view)) continue;
        if (listed.origin_id() != listed.tablet_id() || range.is_adopted()) {
          // Only a split or a copy can create a replica that starts with rows.
        } else if (!tablet_view.replicas.empty() || may_start_tablet()) {
          create_initial_replicas(tablet, tablet_view, range, listed, initial_table);
        } else if (awaited_table == nullptr ||
                   get_schema_version(*awaited_table) < get_schema_version(initial_table)) {
          awaited_table = &initial_table;
        }
        delete_removed_replicas(tablet, tablet_view);
        instruct_leader(tablet, tablet_view, table, schema_version);
      }
    }
    if (has_unfenced_tablets && awaited_table != nullptr) send_awaited_table(table, *awaited_table);
    // Clients need the new routes for the available tablets, even if another cannot change yet.
    if (!has_unfenced_tablets && is_view_complete_) place_new_ranges(table);
  }

  /// Clients already have the routes of `awaited_table`, so a fence can wait for a transaction that
  /// needs one of its unstarted tablets.
  void send_awaited_table(const pb::TableRecord& table, const pb::TableDefinition& awaited_table) {
    const auto send_table = [&](TabletId tablet_id) {
      const ReplicaView* leader = view_.find_leader(view_.get_tablet(tablet_id));
      if (leader != nullptr)
        alter_schema(tablet_id, *leader, table, awaited_table, get_schema_version(awaited_table));
    };
    for (const pb::RangeRecord& range : table.ranges())
      std::ranges::for_each(list_tablet_ids(range), send_table);
    std::ranges::for_each(list_serving_dropped_tablets(table), send_table);
  }

  /// A dropped tablet serves reads until its fence.
  std::vector<TabletId> list_serving_dropped_tablets(const pb::TableRecord& table) const {
    const uint64_t table_id = table.definition().table_id();
    if (!catalog_.has_unfenced_tablets({table_id})) return {};
    return {std::from_range,
            catalog_.get_dropped_tablet_ids() | std::views::filter([&](TabletId tablet_id) {
              const pb::TabletRecord& tablet = catalog_.get_tablets().at(tablet_id);
              return tablet.table_id() == table_id && !tablet.is_fenced() &&
                     !tablet.is_closed_by_commit() && !awaits_parent(tablet);
            })};
  }

  /// Returns a version below which every placed tablet is known to reject reads. A change that
  /// waits for prepared transactions counts, because those may need a tablet that has not started.
  uint32_t find_min_schema_version(const pb::TableRecord& table) const {
    uint32_t min_version = UINT32_MAX;
    const auto add_tablet = [&](TabletId tablet_id, uint32_t version) {
      for (const ReplicaView& replica : view_.get_tablet(tablet_id).replicas) {
        version = std::max({version, replica.schema_version, replica.logged_schema_version});
      }
      min_version = std::min(min_version, version);
    };
    for (const pb::RangeRecord& range : table.ranges()) {
      if (!range.has_initial_table_index()) continue;
      const uint32_t initial_version =
          get_schema_version(table.initial_tables(range.initial_table_index()));
      for (const TabletId tablet_id : list_tablet_ids(range)) {
        add_tablet(tablet_id, initial_version);
      }
    }
    for (const TabletId tablet_id : list_serving_dropped_tablets(table)) add_tablet(tablet_id, 0);
    return min_version;
  }

  /// Returns true if the recorded membership is stale.
  bool record_membership(const pb::TabletRecord& tablet, const TabletView& tablet_view) {
    if (!is_membership_newer(tablet_view.newest_membership, tablet_view.recovery_epoch, tablet)) {
      return false;
    }
    // A restarted replica of the later epoch can report a membership from before the recovery.
    if (tablet_view.newest_membership.index() <= tablet.membership().index() &&
        !is_newest_membership_confirmed(tablet_view)) {
      return false;
    }
    pb::TabletRecord& update = *plan_.update.add_memberships();
    update.set_tablet_id(tablet.tablet_id());
    *update.mutable_membership() = tablet_view.newest_membership;
    update.set_recovery_epoch(tablet_view.recovery_epoch);
    return true;
  }

  bool is_newest_membership_confirmed(const TabletView& tablet_view) const {
    const ReplicaView* leader = view_.find_leader(tablet_view);
    return leader != nullptr && leader->is_membership_latest &&
           get_recovery_epoch(leader->last_term) == tablet_view.recovery_epoch &&
           leader->membership_index == LogIndex{tablet_view.newest_membership.index()};
  }

  /// Once the membership has changed, the group is running and its leader copies to absent members.
  std::vector<ServerId> list_uncreated_replicas(const pb::TabletRecord& tablet,
                                                const TabletView& tablet_view) {
    std::vector<ServerId> server_ids;
    if (tablet.membership().index() > 0) return server_ids;
    for (const pb::Member& member : tablet.membership().members()) {
      const ServerId server_id{member.server_id()};
      if (is_missing(tablet_view.find_replica(server_id)) && load_.get_server(server_id).is_live) {
        server_ids.push_back(server_id);
      }
    }
    return server_ids;
  }

  void create_initial_replicas(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                               const pb::RangeRecord& range, const pb::RangeTablet& listed,
                               const pb::TableDefinition& initial_table) {
    for (const ServerId server_id : list_uncreated_replicas(tablet, tablet_view)) {
      pb::CreateReplica& command =
          *add_command(server_id, {tablet.tablet_id()}, &initial_table).mutable_create_replica();
      command.mutable_partition()->set_bucket(listed.bucket());
      command.mutable_partition()->set_subbucket(listed.subbucket());
      *command.mutable_partition()->mutable_range() = range.bounds();
      *command.mutable_membership() = tablet.membership();
    }
  }

  void delete_removed_replicas(const pb::TabletRecord& tablet, const TabletView& tablet_view) {
    const TabletId tablet_id{tablet.tablet_id()};
    for (const ReplicaView& replica : tablet_view.replicas) {
      if (find_member(tablet.membership(), replica.server_id) ||
          !load_.get_server(replica.server_id).is_live) {
        continue;
      }
      if (is_replica_abandoned(tablet, &replica)) {
        discard_abandoned_replica(tablet, tablet_view, replica);
        continue;
      }
      // A new learner may report before its leader does.
      const auto move = state_.moves.replicas.find(tablet_id);
      if (move != state_.moves.replicas.end() && move->second.target_id == replica.server_id) {
        continue;
      }
      // Without a working group, a removed replica may be the last copy of the data.
      const ReplicaView* leader = view_.find_leader(tablet_view);
      if (leader == nullptr) continue;
      // Recovered masters can have missed a `nyala recover`, which lowers the membership index.
      if (leader->membership_index < LogIndex{tablet.membership().index()}) continue;
      add_command(replica.server_id, tablet_id)
          .mutable_delete_replica()
          ->set_membership_index(tablet.membership().index());
    }
  }

  /// Its membership index can be the higher one. It stays while neither group has a leader, since
  /// it may be the last copy of the data.
  void discard_abandoned_replica(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                                 const ReplicaView& replica) {
    if (!replica.is_leader && view_.find_leader(tablet_view) == nullptr) return;
    add_command(replica.server_id, {tablet.tablet_id()})
        .mutable_delete_replica()
        ->set_recovery_epoch(tablet.recovery_epoch());
  }

  /// Sends `table`, which is a definition of `record`, to a leader that is below `schema_version`.
  void alter_schema(TabletId tablet_id, const ReplicaView& leader, const pb::TableRecord& record,
                    const pb::TableDefinition& table, uint32_t schema_version) {
    const auto* lost_versions = find_lost_versions(record, leader.schema_version);
    if (lost_versions != nullptr &&
        (!record.has_lost_changes() ||
         get_schema_version(record.definition()) < lost_versions->end())) {
      plan_.update.add_diverged_table_ids(record.definition().table_id());
    } else if (leader.schema_version < schema_version &&
               (lost_versions == nullptr ||
                lost_versions->max_column_id() == table.max_column_id())) {
      add_command(leader.server_id, tablet_id, &table)
          .mutable_alter_schema()
          ->set_reverts_lost_changes(lost_versions != nullptr);
    }
  }

  void instruct_leader(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                       const pb::TableRecord& record, uint32_t schema_version) {
    const pb::TableDefinition& table = record.definition();
    const ReplicaView* leader = view_.find_leader(tablet_view);
    if (leader == nullptr || leader->split_state == pb::SPLIT_STATE_SPLIT) return;
    const TabletId tablet_id{tablet.tablet_id()};
    alter_schema(tablet_id, *leader, record, table, schema_version);
    if (!is_view_complete_ || !planner_) return;
    if (auto change = planner_->plan_change(tablet, *leader, table.replication_factor())) {
      // The learner would continue from the entries that the abandoned group has committed.
      if (change->has_add_learner() &&
          is_replica_abandoned(tablet,
                               tablet_view.find_replica({change->add_learner().server_id()}))) {
        return;
      }
      *add_command(leader->server_id, tablet_id).mutable_change_membership() = *std::move(change);
    }
  }

  bool is_membership_reported(TabletId tablet_id) const {
    return !view_.get_tablet(tablet_id).newest_membership.members().empty();
  }

  bool may_have_unreported_tablets(const pb::RangeRecord& range) const {
    // The fence stops the groups that `nyala recover` has replaced.
    return !list_unreported_tablets(catalog_, view_, range).empty() ||
           (range.may_have_lost_placement() && !catalog_.is_fence_enforced() &&
            !catalog_.get_fence().tablets().empty());
  }

  void place_new_ranges(const pb::TableRecord& table) {
    if (std::ranges::all_of(table.ranges(), &pb::RangeRecord::has_initial_table_index)) return;
    if (!has_timestamp_voters_for(table.definition())) return;
    if (!planner_) add_table_counts(table);
    for (const pb::RangeRecord& range : table.ranges()) {
      if (range.has_initial_table_index() || may_have_unreported_tablets(range)) continue;
      auto memberships =
          place_tablets(load_, table.definition(), range.tablets_size(), options_.copyset_width);
      if (!memberships) return;
      for (auto [tablet_id, membership] : std::views::zip(list_tablet_ids(range), *memberships)) {
        if (is_membership_reported(tablet_id)) {
          membership = view_.get_tablet(tablet_id).newest_membership;
        }
      }
      pb::CatalogEntry::PlaceRange& placement = *plan_.update.add_placements();
      placement.set_table_id(table.definition().table_id());
      placement.set_first_tablet_id(range.first_tablet_id());
      placement.mutable_memberships()->Add(memberships->begin(), memberships->end());
    }
  }

  /// True if `tablet` is a planned successor, which the replicas of its parent may still create.
  /// A parent that is fenced before its deletion has closed without a split.
  bool awaits_parent(const pb::TabletRecord& tablet) const {
    const auto parent = catalog_.get_tablets().find({tablet.parent_id()});
    return parent != catalog_.get_tablets().end() && !parent->second.is_fenced();
  }

  /// The tablet is fenced when a majority of its recorded voters have dropped it. That majority
  /// intersects every majority of the next membership too, so the group can neither commit nor
  /// confirm a read, and the reported clocks cover every committed write. A lost server reports no
  /// clock, so without such a majority every other voter must have dropped the tablet.
  void reconcile_dropped_tablet(const pb::TabletRecord& tablet) {
    const TabletId tablet_id{tablet.tablet_id()};
    const TabletView& tablet_view = view_.get_tablet(tablet_id);
    if (!tablet.keeper_ids().empty()) return reconcile_kept_tablet(tablet, tablet_view);
    if (record_membership(tablet, tablet_view) || awaits_parent(tablet)) return;
    const ServerList voters = load_.list_voters(tablet.membership());
    size_t dropped_count = 0;
    size_t remaining_count = 0;
    const MonotonicTime drop_time = record_drop_time(tablet_id);
    if (has_needed_parent_replica(catalog_, view_, tablet, voters)) {
      repeat_split(tablet, tablet_view);
      return delete_removed_replicas(tablet, tablet_view);
    }
    if (tablet.is_split() && view_.get_time() - drop_time < options_.split_tablet_retention &&
        may_retain_split_tablet(catalog_, tablet, tablet_view, voters))
      return delete_removed_replicas(tablet, tablet_view);
    const bool must_drain = can_drain(tablet, tablet_view, voters, drop_time);
    if (may_serve_elsewhere(tablet, tablet_view, must_drain)) return;
    // The other participants of its transactions must know this before they find it deleted.
    if (!must_drain && !voters.empty() && !has_dropped_replica(tablet_view) &&
        !catalog_.is_tablet_undrained(tablet_id)) {
      if (may_have_committed(tablet, tablet_view, voters, drop_time)) {
        plan_.update.add_lost_record_tablet_ids(tablet_id.value);
      }
      return plan_.update.add_undrained_tablet_ids(tablet_id.value);
    }
    if (!must_drain && keep_former_tablet(tablet, tablet_view, voters, drop_time)) return;
    // The drain can wait for another tablet, while a removed replica waits for a disk check.
    if (must_drain) delete_removed_replicas(tablet, tablet_view);
    const bool requires_empty_log = !must_drain && may_start_group(tablet, tablet_view, voters);
    for (const ServerLoad* server : voters) {
      const ReplicaView* replica = tablet_view.find_replica(server->server_id);
      if (replica != nullptr && replica->state == pb::REPLICA_STATE_DROPPED) {
        ++dropped_count;
        continue;
      }
      if (server->is_live) {
        add_drop_command(server->server_id, tablet_id, must_drain, tablet.is_split())
            .set_requires_empty_log(requires_empty_log);
      }
      if (!is_lost(*server, tablet)) ++remaining_count;
    }
    if (2 * dropped_count > voters.size() ||
        (remaining_count == 0 && drop_learner(tablet, tablet_view, must_drain))) {
      plan_.update.add_fenced_tablet_ids(tablet_id.value);
    } else if (!tablet.is_fenced() &&
               std::ranges::any_of(tablet_view.replicas, &ReplicaView::is_closed)) {
      plan_.update.add_closed_tablet_ids(tablet_id.value);
    }
  }

  MonotonicTime record_drop_time(TabletId tablet_id) {
    return state_.drop_times.try_emplace(tablet_id, view_.get_time()).first->second;
  }

  /// Fences `tablet` without the voters that may have the last copy of its rows. Returns false if
  /// there are none, or if the fence needs their drop.
  bool keep_former_tablet(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                          const ServerList& voters, MonotonicTime drop_time) {
    const std::vector<ServerId> keeper_ids = former_tablets_.list_keepers(tablet, drop_time);
    if (keeper_ids.empty() || 2 * keeper_ids.size() > voters.size()) return false;
    const auto has_dropped = [&](const ServerLoad* server) {
      const ReplicaView* replica = tablet_view.find_replica(server->server_id);
      return replica != nullptr && replica->state == pb::REPLICA_STATE_DROPPED;
    };
    const auto is_keeper_or_gone = [&](const ServerLoad* server) {
      return std::ranges::contains(keeper_ids, server->server_id) || has_dropped(server) ||
             is_lost(*server, tablet);
    };
    if (2 * std::ranges::count_if(voters, has_dropped) <= std::ssize(voters) &&
        (find_learner(tablet.membership()) != nullptr ||
         !std::ranges::all_of(voters, is_keeper_or_gone))) {
      return false;
    }
    pb::TabletRecord& kept = *plan_.update.add_kept_tablets();
    kept.set_tablet_id(tablet.tablet_id());
    for (const ServerId server_id : keeper_ids) kept.add_keeper_ids(server_id.value);
    return true;
  }

  void reconcile_kept_tablet(const pb::TabletRecord& tablet, const TabletView& tablet_view) {
    const TabletId tablet_id{tablet.tablet_id()};
    former_tablets_.plan_kept_tablet(tablet, record_drop_time(tablet_id));
    for (const ReplicaView& replica : tablet_view.replicas) {
      if (replica.state != pb::REPLICA_STATE_DROPPED && view_.is_server_live(replica.server_id) &&
          !std::ranges::contains(tablet.keeper_ids(), replica.server_id.value)) {
        add_drop_command(replica.server_id, tablet_id);
      }
    }
  }

  /// Has a parent that `nyala recover` has restarted create the successors that the command has
  /// given up. They then wait for their own restart. Any other has rows that the parent lacks.
  void repeat_split(const pb::TabletRecord& parent, const TabletView& tablet_view) {
    const ReplicaView* leader = view_.find_leader(tablet_view);
    if (leader == nullptr || get_recovery_epoch(leader->term) < kParentRecoveryEpoch) return;
    const auto is_given_up = [this](const pb::TabletRecord& successor) {
      const TabletView& successor_view = view_.get_tablet({successor.tablet_id()});
      const ServerList voters = load_.list_voters(successor.membership());
      const auto is_abandoned = [](const ServerLoad* voter) {
        return is_server_abandoned(*voter->record);
      };
      const auto lacks_replica = [&](const ServerLoad* voter) {
        const ReplicaView* replica = successor_view.find_replica(voter->server_id);
        return is_abandoned(voter) ||
               (voter->is_live &&
                (replica == nullptr || (replica->state != pb::REPLICA_STATE_RUNNING &&
                                        replica->state != pb::REPLICA_STATE_OPENING)));
      };
      return 2 * std::ranges::count_if(voters, is_abandoned) >= std::ssize(voters) &&
             std::ranges::all_of(voters, lacks_replica) &&
             std::ranges::none_of(successor.membership().members(), [&](const pb::Member& member) {
               return view_.is_replica_healthy(successor_view, {member.server_id()});
             });
    };
    plan_recovered_successors(catalog_, parent, leader->server_id, is_given_up, plan_);
  }

  /// Recovered masters can have missed any number of moves and splits. So unless the recorded
  /// voters can close the tablet, any server that may still serve can have its rows.
  bool may_serve_elsewhere(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                           bool must_drain) {
    if (!catalog_.predates_recovery({tablet.tablet_id()}) || tablet.is_fenced()) return false;
    const auto has_missed_split = [&](const ReplicaView& replica) {
      return replica.split_state == pb::SPLIT_STATE_SPLIT && tablet.first_successor_id() == 0;
    };
    if ((must_drain || has_dropped_replica(tablet_view)) &&
        std::ranges::none_of(tablet_view.replicas, has_missed_split)) {
      return false;
    }
    const auto is_reported_or_fenced = [&](const ServerLoad& server) {
      return server.is_live ||
             (is_server_lost(*server.record) &&
              server.record->fence_epoch() <= catalog_.get_enforced_fence_epoch());
    };
    return view_.is_new() || !std::ranges::all_of(load_.get_servers(), is_reported_or_fenced) ||
           catalog_.get_enforced_fence_epoch() < catalog_.get_fence().min_registration_epoch() ||
           may_serve_unlisted_rows(catalog_, view_, {tablet.table_id()});
  }

  /// The masters may have missed the learner's promotion, and it would then lead with the votes of
  /// fenced servers. Those of abandoned ones are rejected. Returns true if it cannot lead.
  bool drop_learner(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                    bool must_drain) {
    const pb::Member* learner = find_learner(tablet.membership());
    if (learner == nullptr || catalog_.get_tables().contains({tablet.table_id()})) return true;
    const ServerLoad& server = load_.get_server({learner->server_id()});
    const ReplicaView* replica = tablet_view.find_replica(server.server_id);
    if (replica != nullptr && replica->state == pb::REPLICA_STATE_DROPPED) return true;
    if (server.is_live) add_drop_command(server.server_id, {tablet.tablet_id()}, must_drain);
    return is_lost(server, tablet);
  }

  /// An unresponsive server may still serve clients. A declared loss can be wrong too, and a
  /// replaced disk can be mounted again, so these count only for a dropped table: writes to the old
  /// tablets of another table would be lost.
  bool is_lost(const ServerLoad& server, const pb::TabletRecord& tablet) const {
    if (!server.has_failed || !is_server_lost(*server.record) ||
        catalog_.get_enforced_fence_epoch() < server.record->fence_epoch()) {
      return false;
    }
    // A pending registration lifts the fence before this plan retires the tablet's ID.
    return is_server_abandoned(*server.record) ||
           ((tablet.is_split() || !catalog_.get_tables().contains({tablet.table_id()})) &&
            view_.get_server(server.server_id).pending_registration.expired());
  }

  /// True if the group has yet to resolve its transactions and can still get a majority to do so.
  /// A replica drops itself only after that, so one dropped replica speaks for all.
  bool can_drain(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                 const ServerList& voters, MonotonicTime drop_time) const {
    if (has_dropped_replica(tablet_view)) return false;
    // Only a table that still exists needs the records of its producers, and only
    // `nyala recover` gives them up.
    const bool awaits_failed_replicas = !catalog_.is_tablet_undrained({tablet.tablet_id()}) &&
                                        catalog_.get_tables().contains({tablet.table_id()});
    const auto may_have_data = [&](const ServerLoad* server) {
      if (!server->is_live) return !is_lost(*server, tablet);
      if (!has_reported_since(*server, drop_time)) return true;
      const ReplicaView* replica = tablet_view.find_replica(server->server_id);
      return !is_missing(replica) &&
             (replica->state != pb::REPLICA_STATE_FAILED || awaits_failed_replicas);
    };
    return view_.find_leader(tablet_view) != nullptr ||
           (2 * std::ranges::count_if(voters, may_have_data) > std::ssize(voters) &&
            (tablet.membership().index() > 0 ||
             !is_creation_incomplete(tablet_view, voters, drop_time)));
  }

  /// True if a tablet that is dropped without a drain may still get its first majority, and then
  /// acknowledge the writes of producers. Its commands can be later than any number of heartbeats.
  /// The voters that drop an empty log, or refuse its creation, end that once they are half.
  bool may_start_group(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                       const ServerList& voters) const {
    if (tablet.membership().index() > 0 || tablet.is_split() ||
        !catalog_.is_tablet_undrained({tablet.tablet_id()}) ||
        !catalog_.get_tables().contains({tablet.table_id()})) {
      return false;
    }
    const auto may_vote = [&](const ServerLoad* server) {
      const ReplicaView* replica = tablet_view.find_replica(server->server_id);
      if (replica != nullptr && replica->state == pb::REPLICA_STATE_DROPPED) return false;
      if (!server->is_live) return !is_lost(*server, tablet);
      return is_missing(replica) || replica->state != pb::REPLICA_STATE_FAILED;
    };
    return 2 * std::ranges::count_if(voters, may_vote) > std::ssize(voters);
  }

  /// Clients can write to a new tablet before any report of it has arrived.
  bool has_reported_since(const ServerLoad& server, MonotonicTime time) const {
    return view_.has_reported_since(server.server_id, time);
  }

  /// False if the reports show that no majority has stored an entry.
  bool may_have_committed(const pb::TabletRecord& tablet, const TabletView& tablet_view,
                          const ServerList& voters, MonotonicTime drop_time) const {
    if (tablet.membership().index() > 0 || catalog_.predates_recovery({tablet.tablet_id()}))
      return true;
    const auto lacks_replica = [&](const ServerLoad* server) {
      return has_reported_since(*server, drop_time) &&
             is_missing(tablet_view.find_replica(server->server_id));
    };
    return 2 * std::ranges::count_if(voters, lacks_replica) < std::ssize(voters) &&
           !is_creation_incomplete(tablet_view, voters, drop_time);
  }

  /// True if a live majority has never had an entry, and has too few replicas to elect a leader.
  bool is_creation_incomplete(const TabletView& tablet_view, const ServerList& voters,
                              MonotonicTime drop_time) const {
    // A candidate has a term without an entry. A replica that does not run may have lost its log.
    const auto may_have_had_entry = [this](const ReplicaView& replica) {
      // The entries of a dead leader cannot have committed without the majority that is counted.
      if (!view_.is_server_live(replica.server_id)) return false;
      return replica.last_index || (replica.term && replica.state != pb::REPLICA_STATE_RUNNING);
    };
    if (std::ranges::any_of(tablet_view.replicas, may_have_had_entry)) return false;
    size_t missing_count = 0;
    size_t unstarted_count = 0;
    for (const ServerLoad* server : voters) {
      if (!has_reported_since(*server, drop_time)) continue;
      const ReplicaView* replica = tablet_view.find_replica(server->server_id);
      if (is_missing(replica)) {
        ++missing_count;
      } else if (replica->state == pb::REPLICA_STATE_RUNNING) {
        ++unstarted_count;
      }
    }
    return 2 * unstarted_count <= voters.size() &&
           2 * (missing_count + unstarted_count) > voters.size();
  }

  pb::DeleteReplica& add_drop_command(ServerId server_id, TabletId tablet_id,
                                      bool must_drain = false, bool is_split = false) {
    pb::DeleteReplica& command = *add_command(server_id, tablet_id).mutable_delete_replica();
    command.set_is_dropped(true);
    command.set_must_drain(must_drain);
    command.set_is_split(is_split);
    return command;
  }

  /// A tablet ID that this catalog has skipped or not reached is left alone: the catalog may be
  /// stale.
  void drop_orphan_replicas(TabletId tablet_id) {
    if (!catalog_.is_id_retired(tablet_id) || !view_.get_tablets().contains(tablet_id)) return;
    for (const ReplicaView& replica : view_.get_tablet(tablet_id).replicas) {
      if (replica.state != pb::REPLICA_STATE_DROPPED && view_.is_server_live(replica.server_id)) {
        add_drop_command(replica.server_id, tablet_id);
      }
    }
    view_.remove_dropped_replicas(tablet_id);
  }

  void continue_recoveries() {
    std::erase_if(state_.recoveries, [&](const auto& entry) {
      const auto& [tablet_id, recovery] = entry;
      const TabletView& tablet_view = view_.get_tablet(tablet_id);
      return view_.find_leader(tablet_view) != nullptr ||
             !view_.is_replica_healthy(tablet_view, recovery.server_id);
    });
    // Until then, the abandoned groups could serve beside the recovered ones.
    if (!catalog_.is_fence_enforced()) return;
    plan_.commands.append_range(state_.recoveries | std::views::values);
  }

  const Catalog& catalog_;
  ClusterView& view_;
  const MasterOptions& options_;
  ReconcilerState& state_;
  const bool is_view_complete_;
  ClusterLoad load_;
  /// These two are absent in a pass over tables.
  std::optional<TabletSelection> selection_;
  std::optional<MembershipPlanner> planner_;
  ReconciliationPlan plan_;
  FormerTabletPlanner former_tablets_{catalog_, view_, plan_};
};

}  // namespace

ReconciliationPlan reconcile_cluster(const Catalog& catalog, ClusterView& view,
                                     const MasterOptions& options, ReconcilerState& state) {
  return ReconciliationPass(catalog, view, options, state).run_cluster_pass();
}

ReconciliationPlan reconcile_tables(const Catalog& catalog, ClusterView& view,
                                    const MasterOptions& options, ReconcilerState& state,
                                    const std::set<TableId>& table_ids) {
  return ReconciliationPass(catalog, view, options, state).run_table_pass(table_ids);
}

bool is_view_complete(const Catalog& catalog, const ClusterView& view) {
  return std::ranges::all_of(catalog.get_servers(), [&](const auto& entry) {
    const auto& [server_id, server] = entry;
    return server.is_replaced() || view.is_server_live(server_id) ||
           view.get_idle_duration(server_id) >= kReportTimeout;
  });
}

}  // namespace nyala
