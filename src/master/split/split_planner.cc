#include "master/split/split_planner.h"

#include <algorithm>

#include "common/limits.h"
#include "master/catalog/table_change.h"
#include "master/split/split_adoption.h"
#include "master/split/tablet_counts.h"

namespace nyala {
namespace {

/// A split lasts from its plan until both successors have merged their inherited rows. A server
/// takes part in this many at a time, and in several only while they have this size together.
constexpr size_t kMaxSplitsPerServer = 16;
constexpr uint64_t kMaxSplitBytesPerServer = 256 << 20;

struct SplitLoad {
  size_t tablet_count = 0;
  uint64_t size_bytes = 0;
};

class SplitPlanner {
 public:
  SplitPlanner(const Catalog& catalog, const ClusterView& view, const TabletSelection& selection,
               ClusterLoad& load, const ReconcilerState& state, ReconciliationPlan& plan)
      : catalog_(catalog),
        view_(view),
        options_(view.get_options()),
        selection_(selection),
        load_(load),
        state_(state),
        plan_(plan) {}

  void plan_splits() {
    for (const pb::TableRecord* table : selection_.tables) {
      if (!table->definition().is_staged()) examine_table(*table);
    }
    // The widest tablets go first, so that a table's tablets stay of similar size.
    std::ranges::stable_sort(candidates_, {}, &Candidate::depth);
    for (const Candidate& candidate : candidates_) start_split(*candidate.tablet, *candidate.table);
  }

 private:
  struct Candidate {
    uint32_t depth = 0;
    const pb::TabletRecord* tablet = nullptr;
    const pb::TableDefinition* table = nullptr;
  };

  void examine_table(const pb::TableRecord& table) {
    const pb::TableDefinition& definition = table.definition();
    const TableId table_id{definition.table_id()};
    const uint32_t bucket_count = definition.partition_schema().bucket_count();
    bool needs_expansion = false;
    for (const pb::RangeRecord& range : table.ranges()) {
      for (const pb::RangeTablet& listed : range.tablets()) {
        const TabletId tablet_id{listed.tablet_id()};
        if (!selection_.contains_id(tablet_id)) continue;
        const pb::TabletRecord& tablet = catalog_.get_tablets().at(tablet_id);
        const TabletView& tablet_view = view_.get_tablet(tablet_id);
        needs_expansion |= definition.is_small() && is_tablet_large(tablet_view, options_);
        if (tablet.first_successor_id() != 0) {
          ++tablet_counts_[table_id];
          add_split_load(tablet);
          advance_split(tablet, tablet_view);
        } else if (listed.origin_id() != listed.tablet_id() &&
                   has_busy_member(tablet, tablet_view)) {
          add_split_load(tablet);
        } else if (is_divided_in_layout(listed, bucket_count, definition.min_tablet_count()) ||
                   is_oversized(definition, listed, tablet_view.row_bytes)) {
          candidates_.push_back({Subbucket{listed.subbucket()}.get_depth(), &tablet, &definition});
        } else {
          continue;
        }
        plan_.splitting_ids.push_back(tablet_id);
      }
      tablet_counts_[table_id] += range.tablets_size();
    }
    if (needs_expansion) *plan_.update.add_expansions() = plan_expansion(load_, table);
  }

  bool is_oversized(const pb::TableDefinition& table, const pb::RangeTablet& listed,
                    uint64_t row_bytes) {
    if (row_bytes > options_.max_tablet_bytes)
      return Subbucket{listed.subbucket()}.get_depth() < Subbucket::kMaxDepth;
    return row_bytes >= options_.min_split_bytes && table.has_default_tablet_count() &&
           is_divided_in_layout(
               listed, table.partition_schema().bucket_count(),
               choose_default_tablet_count(load_, table.partition_schema().has_range_key_index()));
  }

  bool has_busy_member(const pb::TabletRecord& tablet, const TabletView& tablet_view) const {
    return std::ranges::any_of(tablet.membership().members(), [&](const pb::Member& member) {
      return view_.is_replica_healthy(tablet_view, {member.server_id()}) &&
             tablet_view.find_replica({member.server_id()})->split_state == pb::SPLIT_STATE_BUSY;
    });
  }

  void add_split_load(const pb::TabletRecord& tablet) {
    for (const pb::Member& member : tablet.membership().members()) {
      SplitLoad& split_load = split_loads_[{member.server_id()}];
      ++split_load.tablet_count;
      split_load.size_bytes += view_.get_tablet({tablet.tablet_id()}).disk_bytes;
    }
  }

  /// True if every member is a voter that could create the successors at once. The tablet serves
  /// nothing from its split until a majority has done so.
  bool is_ready(const pb::TabletRecord& tablet, const TabletView& tablet_view) {
    // A surplus voter could be deleted before it has created them, and one of two is no majority.
    const pb::TableDefinition& table = catalog_.get_tables().at({tablet.table_id()}).definition();
    if (std::cmp_greater(tablet.membership().members_size(), table.replication_factor()))
      return false;
    const auto is_member_ready = [&](const pb::Member& member) {
      const ServerLoad& server = load_.get_server({member.server_id()});
      if (member.is_learner() || !view_.is_replica_current(tablet_view, server.server_id))
        return false;
      const ReplicaView& replica = *tablet_view.find_replica(server.server_id);
      return !replica.is_waiting && !server.is_disk_full && !server.rejects_replicas &&
             !view_.get_server(server.server_id).stall_start_time &&
             (replica.split_state == pb::SPLIT_STATE_IDLE ||
              replica.split_state == pb::SPLIT_STATE_PREPARED);
    };
    return view_.find_leader(tablet_view) != nullptr &&
           std::ranges::all_of(tablet.membership().members(), is_member_ready);
  }

  void start_split(const pb::TabletRecord& tablet, const pb::TableDefinition& table) {
    const TabletId tablet_id{tablet.tablet_id()};
    const TabletView& tablet_view = view_.get_tablet(tablet_id);
    const auto has_capacity = [&](const ServerLoad* server) {
      const SplitLoad& split_load = split_loads_[server->server_id];
      return (split_load.tablet_count == 0 ||
              (split_load.tablet_count < kMaxSplitsPerServer &&
               split_load.size_bytes + tablet_view.disk_bytes <= kMaxSplitBytesPerServer)) &&
             server->record->mode() == pb::SERVER_MODE_ACTIVE &&
             server->has_capacity(tablet_view, CopyPurpose::kBalance);
    };
    size_t& tablet_count = tablet_counts_[{table.table_id()}];
    if (tablet_count >= kMaxTabletsPerTable || state_.moves.replicas.contains(tablet_id) ||
        catalog_.get_tablets().size() + 2 * (size_t{1} + plan_.update.planned_split_ids().size()) >
            kMaxTabletsPerCluster ||
        !is_ready(tablet, tablet_view) ||
        !std::ranges::all_of(load_.list_voters(tablet.membership()), has_capacity)) {
      return;
    }
    ++tablet_count;
    add_split_load(tablet);
    plan_.update.add_planned_split_ids(tablet_id.value);
  }

  bool is_established(TabletId tablet_id) const {
    return is_tablet_established(view_, tablet_id,
                                 catalog_.get_tablets().at(tablet_id).membership());
  }

  void advance_split(const pb::TabletRecord& tablet, const TabletView& tablet_view) {
    if (std::ranges::all_of(list_successor_ids(tablet),
                            [this](TabletId id) { return is_established(id); })) {
      return plan_.update.add_completed_split_ids(tablet.tablet_id());
    }
    const ReplicaView* leader = view_.find_leader(tablet_view);
    if (tablet.membership().index() != tablet.split_membership_index()) {
      for (const TabletId successor_id : list_successor_ids(tablet))
        add_vacant_replicas(tablet, catalog_.get_tablets().at(successor_id));
      const auto has_passed_split = [&](const ReplicaView& replica) {
        return replica.unsplit_membership_index > tablet.split_membership_index();
      };
      if (std::ranges::any_of(tablet_view.replicas, has_passed_split)) {
        plan_.update.add_cancelled_split_ids(tablet.tablet_id());
      } else if (leader != nullptr) {
        // It has no effect but another report.
        add_command(leader->server_id, tablet);
      }
      return;
    }
    // Masters that are recovered without the plan list the parent until they adopt both successors.
    // For the fence, see Catalog::update_splits.
    if (TabletId{tablet.first_successor_id()} >= state_.unreplicated_successor_id) {
      plan_.awaits_masters = true;
      return;
    }
    if (!catalog_.is_fence_enforced() || !is_ready(tablet, tablet_view)) return;
    const auto is_prepared = [&](const pb::Member& member) {
      return tablet_view.find_replica({member.server_id()})->split_state ==
             pb::SPLIT_STATE_PREPARED;
    };
    const bool are_all_prepared = std::ranges::all_of(tablet.membership().members(), is_prepared);
    for (const pb::Member& member : tablet.membership().members()) {
      pb::SplitTablet& command = add_command({member.server_id()}, tablet);
      if (are_all_prepared && member.server_id() == leader->server_id.value)
        command.set_first_successor_id(tablet.first_successor_id());
    }
  }

  /// A voter that was removed from `parent` after its split may never create `successor`, whose
  /// first election can need its vote.
  void add_vacant_replicas(const pb::TabletRecord& parent, const pb::TabletRecord& successor) {
    const TabletView& successor_view = view_.get_tablet({successor.tablet_id()});
    if (successor_view.replicas.empty()) return;
    for (const pb::Member& member : successor.membership().members()) {
      const ServerId server_id{member.server_id()};
      if (find_member(parent.membership(), server_id) != nullptr ||
          successor_view.find_replica(server_id) != nullptr || !view_.is_server_live(server_id)) {
        continue;
      }
      pb::TabletCommand& command = plan_.commands.emplace_back(server_id).command;
      command.set_tablet_id(successor.tablet_id());
      command.set_add_vacant_replica(true);
    }
  }

  pb::SplitTablet& add_command(ServerId server_id, const pb::TabletRecord& tablet) {
    pb::TabletCommand& command = plan_.commands.emplace_back(server_id).command;
    command.set_tablet_id(tablet.tablet_id());
    command.mutable_split_tablet()->set_expected_index(tablet.split_membership_index());
    return *command.mutable_split_tablet();
  }

  const Catalog& catalog_;
  const ClusterView& view_;
  const MasterOptions& options_;
  const TabletSelection& selection_;
  ClusterLoad& load_;
  const ReconcilerState& state_;
  ReconciliationPlan& plan_;
  std::vector<Candidate> candidates_;
  std::map<ServerId, SplitLoad> split_loads_;
  /// Once the planned splits are completed.
  std::map<TableId, size_t> tablet_counts_;
};

}  // namespace

void plan_splits(const Catalog& catalog, const ClusterView& view, const TabletSelection& selection,
                 ClusterLoad& load, const ReconcilerState& state, ReconciliationPlan& plan) {
  SplitPlanner(catalog, view, selection, load, state, plan).plan_splits();
}

bool has_needed_parent_replica(const Catalog& catalog, const ClusterView& view,
                               const pb::TabletRecord& parent, const ServerList& voters) {
  const TabletView& parent_view = view.get_tablet({parent.tablet_id()});
  // Requests to a parent without a majority wait until its ID is retired.
  if (!parent.is_split() ||
      std::ranges::contains(parent_view.replicas, pb::REPLICA_STATE_DROPPED, &ReplicaView::state)) {
    return false;
  }
  return std::ranges::any_of(voters, [&](const ServerLoad* voter) {
    const auto lacks_successor = [&](TabletId successor_id) {
      const auto successor = catalog.get_tablets().find(successor_id);
      const ReplicaView* replica = view.get_tablet(successor_id).find_replica(voter->server_id);
      return successor != catalog.get_tablets().end() && !successor->second.is_dropped() &&
             find_member(successor->second.membership(), voter->server_id) != nullptr &&
             (replica == nullptr || replica->state != pb::REPLICA_STATE_RUNNING);
    };
    const bool may_have_parent = voter->is_live
                                     ? parent_view.find_replica(voter->server_id) != nullptr
                                     : !is_server_lost(*voter->record);
    return may_have_parent && std::ranges::any_of(list_successor_ids(parent), lacks_successor);
  });
}

void plan_recovered_successors(const Catalog& catalog, const pb::TabletRecord& parent,
                               ServerId server_id,
                               const std::function<bool(const pb::TabletRecord&)>& is_requested,
                               ReconciliationPlan& plan) {
  pb::TabletCommand command;
  command.set_tablet_id(parent.tablet_id());
  for (const TabletId successor_id : list_successor_ids(parent)) {
    const auto entry = catalog.get_tablets().find(successor_id);
    if (entry == catalog.get_tablets().end() || entry->second.is_dropped() ||
        find_member(entry->second.membership(), server_id) == nullptr ||
        !is_requested(entry->second)) {
      continue;
    }
    pb::SplitTablet::Successor& successor =
        *command.mutable_split_tablet()->add_recovered_successors();
    successor.set_tablet_id(successor_id.value);
    successor.set_half_index(successor_id.value - parent.first_successor_id());
    *successor.mutable_membership() = entry->second.membership();
  }
  if (command.has_split_tablet()) plan.commands.emplace_back(server_id, std::move(command));
}

bool may_retain_split_tablet(const Catalog& catalog, const pb::TabletRecord& tablet,
                             const TabletView& tablet_view, const ServerList& voters) {
  const auto table = catalog.get_tables().find({tablet.table_id()});
  const auto is_leaving = [&](const ServerLoad* server) {
    const ReplicaView* replica = tablet_view.find_replica(server->server_id);
    return server->has_failed || !is_server_permanent(*server->record) ||
           (replica != nullptr && replica->state == pb::REPLICA_STATE_DROPPED);
  };
  return table != catalog.get_tables().end() &&
         std::ranges::contains(table->second.ranges(), tablet.range_id(),
                               &pb::RangeRecord::first_tablet_id) &&
         std::ranges::none_of(voters, is_leaving);
}

}  // namespace nyala
