#include "master/membership/skipped_tablets.h"

#include <algorithm>
#include <set>

#include "master/catalog/table_change.h"
#include "master/membership/table_adoption.h"
#include "master/split/split_adoption.h"
#include "protocol/permanent_id.h"

namespace nyala {
namespace {

/// Each description has a schema, so this bounds the size of a heartbeat.
constexpr size_t kMaxDescriptionsPerPass = 64;

std::vector<TabletId> list_reported_skipped_ids(const Catalog& catalog, const ClusterView& view) {
  std::vector<TabletId> tablet_ids;
  for (const auto& [first, end] : catalog.get_skipped_ids().get_ranges()) {
    for (auto entry = view.get_tablets().upper_bound({first - 1});
         entry != view.get_tablets().end() && entry->first.value < end; ++entry) {
      tablet_ids.push_back(entry->first);
    }
  }
  return tablet_ids;
}

bool has_replica(const TabletView& tablet, ServerId server_id) {
  const ReplicaView* replica = tablet.find_replica(server_id);
  return replica != nullptr && replica->state != pb::REPLICA_STATE_DROPPED;
}

/// True if the servers whose skipped tablets are not all known could have one of `table`.
bool may_have_undescribed_tablet(const Catalog& catalog, const ClusterView& view,
                                 const pb::TableDefinition& table) {
  const std::vector<TabletId> skipped_ids = list_reported_skipped_ids(catalog, view);
  const auto may_have_unknown_tablet = [&](const auto& entry) {
    const auto& [server_id, server] = entry;
    if (is_server_lost(server) || !catalog.predates_recovery({server.checked_next_id()}))
      return false;
    // The record of a decommissioned server remains, and placement has given it no tablet.
    if (!view.is_server_live(server_id)) return server.mode() != pb::SERVER_MODE_DECOMMISSIONING;
    return std::ranges::any_of(skipped_ids, [&](TabletId tablet_id) {
      const TabletView& tablet = view.get_tablet(tablet_id);
      return !tablet.description && has_replica(tablet, server_id);
    });
  };
  // A majority of replicas has each row, so fewer servers cannot have the only copies.
  const size_t server_count = std::ranges::count_if(catalog.get_servers(), may_have_unknown_tablet);
  return 2 * server_count > table.replication_factor();
}

class SkippedTabletPlanner {
 public:
  SkippedTabletPlanner(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                       ReconciliationPlan& plan)
      : catalog_(catalog), view_(view), load_(load), plan_(plan) {}

  void plan_tablets(UnlistedTablets unlisted) {
    for (const TabletId id : unlisted.descendant_ids | std::views::values | std::views::join)
      is_complete_ &= request_description(id);
    std::map<TableId, std::vector<TabletId>> ids_by_original_table;
    for (const TabletId tablet_id : unlisted.other_ids) {
      const auto& description = view_.get_tablet(tablet_id).description;
      if (description) {
        ids_by_original_table[get_permanent_id(description->table())].push_back(tablet_id);
      }
      is_complete_ &= request_description(tablet_id);
    }
    for (const pb::TableRecord& table : catalog_.get_tables() | std::views::values) {
      if (table.definition().is_staged()) continue;
      const auto entry = ids_by_original_table.extract(get_permanent_id(table.definition()));
      if (entry)
        plan_table(table, unlisted.descendant_ids[{table.definition().table_id()}], entry.mapped());
    }
    for (const TabletId tablet_id : ids_by_original_table | std::views::values | std::views::join)
      remove_tablet(tablet_id, {view_.get_tablet(tablet_id).description->table().table_id()});
  }

  /// Requires plan_tablets. False once `table_id` can gain no tablet that has been reported.
  bool is_adoption_pending(TableId table_id) const {
    return !is_complete_ || has_opening_tablet_ || pending_table_ids_.contains(table_id);
  }

  /// Requires plan_tablets. True if is_adoption_pending for any table.
  bool has_pending_adoption() const {
    return !is_complete_ || has_opening_tablet_ || !pending_table_ids_.empty();
  }

 private:
  /// Returns false while a replica can add to the tablet's description.
  bool request_description(TabletId tablet_id) {
    const TabletView& tablet = view_.get_tablet(tablet_id);
    if (tablet.description && tablet.description->has_is_open()) return true;
    const ReplicaView* source = view_.find_leader(tablet);
    for (const ReplicaView& replica : tablet.replicas) {
      if (source == nullptr && !tablet.description &&
          view_.is_replica_healthy(tablet, replica.server_id)) {
        source = &replica;
      }
    }
    if (source == nullptr) {
      const auto is_opening = [this](const ReplicaView& replica) {
        return replica.state == pb::REPLICA_STATE_OPENING &&
               view_.is_server_live(replica.server_id);
      };
      has_opening_tablet_ |=
          !tablet.description && std::ranges::any_of(tablet.replicas, is_opening);
      return true;
    }
    if (++description_count_ <= kMaxDescriptionsPerPass) {
      pb::TabletCommand& command = plan_.commands.emplace_back(source->server_id).command;
      command.set_tablet_id(tablet_id.value);
      command.set_describe_tablet(true);
    }
    return false;
  }

  /// `tablet_ids` are the other skipped tablets of `table`, and those of its rewrites.
  void plan_table(const pb::TableRecord& table, const std::vector<TabletId>& descendant_ids,
                  std::vector<TabletId>& tablet_ids) {
    const TableId table_id{table.definition().table_id()};
    const bool are_descendants_removed =
        std::ranges::all_of(descendant_ids, [this](TabletId id) { return is_tablet_removed(id); });
    TabletId min_listed_id{UINT64_MAX};
    // A tablet without a description may be closed.
    bool is_open = true;
    std::vector<bool> is_range_removed;
    for (const pb::RangeRecord& range : table.ranges()) {
      min_listed_id = std::min(min_listed_id, TabletId{range.first_tablet_id()});
      bool is_removed = true;
      for (const TabletId listed_id : list_tablet_ids(range)) {
        is_complete_ &= request_description(listed_id);
        is_open &= is_tablet_open(view_.get_tablet(listed_id));
        is_removed &= is_tablet_removed(listed_id);
      }
      is_range_removed.push_back(is_removed);
    }
    std::vector<TabletId> superseded_ids;
    // The rows of a tablet that precedes every range have been removed since.
    std::erase_if(tablet_ids, [&](TabletId tablet_id) {
      if (!is_open && tablet_id > min_listed_id) return false;
      if (may_have_added_rows(table, tablet_id, min_listed_id)) return false;
      if (is_superseded(table, tablet_id)) {
        superseded_ids.push_back(tablet_id);
      } else {
        remove_tablet(tablet_id, table_id);
      }
      return true;
    });
    if (is_complete_ && !superseded_ids.empty()) plan_superseded_tablets(table, superseded_ids);
    if (std::ranges::any_of(tablet_ids, [this](TabletId id) { return may_elect_leader(id); }))
      pending_table_ids_.insert(table_id);
    if (!are_descendants_removed || !is_complete_ || catalog_.has_unfenced_tablets(table_id)) {
      const auto adds_range = [&](TabletId id) {
        const TabletView& tablet = view_.get_tablet(id);
        return is_tablet_open(tablet) &&
               is_range_unlisted(table, tablet.description->partition().range());
      };
      if (std::ranges::any_of(tablet_ids, adds_range)) pending_table_ids_.insert(table_id);
      return;
    }
    // A range of a rewrite can only be adopted with the others.
    if (table.definition().partition_schema().has_range_key_index() &&
        (pending_table_ids_.contains(table_id) ||
         may_have_undescribed_tablet(catalog_, view_, table.definition()))) {
      pending_table_ids_.insert(table_id);
      return;
    }
    auto adoption = plan_table_adoption(catalog_, view_, table, is_range_removed, tablet_ids);
    if (!adoption || !is_committed(*adoption)) return;
    *plan_.update.add_adopted_tables() = *std::move(adoption);
    pending_table_ids_.insert(table_id);
  }

  /// True if the tablet may have a missed range, and `table` has got new ranges without it.
  /// check_ranges_complete allows that while the tablet's servers are unknown or count as lost.
  bool is_superseded(const pb::TableRecord& table, TabletId tablet_id) {
    const TabletView& tablet = view_.get_tablet(tablet_id);
    const pb::RangeBounds& bounds = tablet.description->partition().range();
    const auto is_new = [this](const pb::RangeRecord& range) {
      return !catalog_.predates_recovery({range.first_tablet_id()});
    };
    const auto is_new_or_disjoint = [&](const pb::RangeRecord& range) {
      return is_new(range) || is_range_below(range.bounds(), bounds) ||
             is_range_below(bounds, range.bounds());
    };
    const TabletId origin_id = tablet.origin.value_or({}).tablet_id;
    return table.definition().partition_schema().has_range_key_index() &&
           std::ranges::any_of(table.ranges(), is_new) &&
           std::ranges::all_of(table.ranges(), is_new_or_disjoint) &&
           (!origin_id || catalog_.get_skipped_ids().contains_id(origin_id.value)) &&
           !is_tablet_removed(tablet_id);
  }

  /// The tablets become a new table once they cover their ranges, unless they have no rows.
  void plan_superseded_tablets(const pb::TableRecord& table, std::span<const TabletId> tablet_ids) {
    pb::TableRecord without_ranges;
    *without_ranges.mutable_definition() = table.definition();
    auto adoption = plan_table_adoption(catalog_, view_, without_ranges, {}, tablet_ids,
                                        /*needs_new_table=*/true);
    if (!adoption) return;
    const auto is_empty = [this](const pb::TabletRecord& record) {
      const TabletView& tablet = view_.get_tablet({record.tablet_id()});
      return tablet.has_statistics && tablet.row_count == 0;
    };
    if (!std::ranges::all_of(adoption->tablets(), is_empty)) {
      *plan_.update.add_adopted_tables() = *std::move(adoption);
      return;
    }
    for (const pb::TabletRecord& tablet : adoption->tablets())
      remove_tablet({tablet.tablet_id()}, {table.definition().table_id()});
  }

  /// True if no leader has described the tablet, and neither a majority of its voters nor all its
  /// reported replicas are lost. The operator cannot give up a voter that the catalog lacks.
  bool may_elect_leader(TabletId tablet_id) {
    const TabletView& tablet = view_.get_tablet(tablet_id);
    const auto is_lost = [this](const ReplicaView& replica) {
      return is_server_lost(*load_.get_server(replica.server_id).record);
    };
    if (is_tablet_open(tablet) || is_tablet_removed(tablet_id) ||
        std::ranges::all_of(tablet.replicas, is_lost)) {
      return false;
    }
    const ServerList voters = load_.list_voters(tablet.newest_membership);
    const size_t lost_count = std::ranges::count_if(
        voters, [](const ServerLoad* voter) { return is_server_lost(*voter->record); });
    return 2 * lost_count < voters.size();
  }

  /// True if the lost changes may have added the range of `tablet_id` to `table`, and not removed
  /// it.
  bool may_have_added_rows(const pb::TableRecord& table, TabletId tablet_id,
                           TabletId min_listed_id) const {
    const TabletView& tablet = view_.get_tablet(tablet_id);
    const pb::TabletDescription& description = *tablet.description;
    // An adopted range may have been truncated by itself, and so shows no removal of other ones.
    const bool precedes_truncation =
        !table.ranges().empty() && tablet_id < min_listed_id &&
        std::ranges::none_of(table.ranges(), &pb::RangeRecord::is_adopted);
    if (precedes_truncation || !is_range_unlisted(table, description.partition().range()))
      return false;
    if (!description.has_is_open()) return true;
    // An empty tablet of a rewrite may only have been staged.
    return description.is_open() &&
           (description.table().table_id() == table.definition().table_id() ||
            tablet.row_count != 0);
  }

  /// Staged tablets have no rows. Empty ones are committed if no server has what they replace.
  bool is_committed(const pb::CatalogEntry::AdoptTable& adoption) const {
    const auto has_rows = [this](const pb::TabletRecord& tablet) {
      return view_.get_tablet({tablet.tablet_id()}).row_count != 0;
    };
    const auto is_reported_or_lost = [](const ServerLoad& server) {
      return server.is_live || is_server_lost(*server.record);
    };
    return std::ranges::any_of(adoption.tablets(), has_rows) ||
           (!view_.is_new() && std::ranges::all_of(load_.get_servers(), is_reported_or_lost));
  }

  /// True if the tablet has been closed or deleted.
  bool is_tablet_removed(TabletId tablet_id) {
    const TabletView& tablet = view_.get_tablet(tablet_id);
    const auto record = catalog_.get_tablets().find(tablet_id);
    const pb::Membership& membership = record != catalog_.get_tablets().end()
                                           ? record->second.membership()
                                           : tablet.newest_membership;
    if (tablet.description && tablet.description->has_is_open()) return !is_tablet_open(tablet);
    // The replicas that remain are those of servers that have missed the deletion.
    const ServerList voters = load_.list_voters(membership);
    return view_.find_leader(tablet) == nullptr &&
           (voters.empty() || std::ranges::any_of(voters, [&](const ServerLoad* voter) {
              const ReplicaView* replica = tablet.find_replica(voter->server_id);
              return voter->is_live &&
                     (replica == nullptr || replica->state == pb::REPLICA_STATE_DROPPED);
            }));
  }

  void remove_tablet(TabletId tablet_id, TableId table_id) {
    if (!catalog_.has_unfenced_tablets(table_id))
      return plan_.update.add_retired_skipped_ids(tablet_id.value);
    // It may be the successor of a dropped tablet, and serve clients until it is drained.
    pb::TabletRecord& record = *plan_.update.add_adopted_dropped_tablets() =
        make_reported_record(view_, tablet_id);
    record.set_table_id(table_id.value);
  }

  const Catalog& catalog_;
  const ClusterView& view_;
  ClusterLoad& load_;
  ReconciliationPlan& plan_;
  size_t description_count_ = 0;
  /// No requested description is outstanding.
  bool is_complete_ = true;
  /// A tablet can be described only once its replica has opened.
  bool has_opening_tablet_ = false;
  std::set<TableId> pending_table_ids_;
};

}  // namespace

void plan_skipped_tablets(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                          ReconciliationPlan& plan) {
  UnlistedTablets unlisted = plan_split_adoptions(catalog, view, load, plan.update);
  if (unlisted.other_ids.empty() && unlisted.descendant_ids.empty()) return;
  SkippedTabletPlanner(catalog, view, load, plan).plan_tablets(std::move(unlisted));
}

bool is_adoption_pending(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                         TableId table_id) {
  ReconciliationPlan plan;
  SkippedTabletPlanner planner(catalog, view, load, plan);
  planner.plan_tablets(plan_split_adoptions(catalog, view, load, plan.update));
  return planner.is_adoption_pending(table_id);
}

Result<void> check_ranges_complete(const Catalog& catalog, const ClusterView& view,
                                   const pb::TableDefinition& table) {
  if (!table.partition_schema().has_range_key_index() ||
      !catalog.predates_recovery({table.table_id()})) {
    return {};
  }
  const auto may_adopt_tablet = [&] {
    ClusterLoad load(catalog, view, view.get_options(), ClusterLoad::Scope::kServers);
    return is_adoption_pending(catalog, view, load, {table.table_id()});
  };
  if (!may_have_undescribed_tablet(catalog, view, table) &&
      (list_reported_skipped_ids(catalog, view).empty() || !may_adopt_tablet())) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "table \"{}\" may have a range that the recovery of the masters has missed: start or "
      "decommission the tablet servers that are down or have failed replicas, and try again",
      table.name());
}

bool can_record_server_check(const Catalog& catalog, const ClusterView& view, ServerId server_id) {
  if (!catalog.predates_recovery({catalog.get_servers().at(server_id).checked_next_id()}) ||
      !view.is_server_live(server_id)) {
    return false;
  }
  std::vector<TabletId> tablet_ids = list_reported_skipped_ids(catalog, view);
  std::erase_if(tablet_ids,
                [&](TabletId id) { return !has_replica(view.get_tablet(id), server_id); });
  if (tablet_ids.empty()) return true;
  // Some tablets are neither adopted nor deleted, such as a stale replica of a dropped range.
  const auto is_described = [&](TabletId id) { return !!view.get_tablet(id).description; };
  if (view.is_new() || !std::ranges::all_of(tablet_ids, is_described)) return false;
  ClusterLoad load(catalog, view, view.get_options(), ClusterLoad::Scope::kServers);
  ReconciliationPlan plan;
  SkippedTabletPlanner planner(catalog, view, load, plan);
  planner.plan_tablets(plan_split_adoptions(catalog, view, load, plan.update));
  return !planner.has_pending_adoption();
}

bool may_have_skipped_tablets(const Catalog& catalog, const ClusterView& view, TableId table_id) {
  return std::ranges::any_of(view.get_tablets(), [&](const auto& entry) {
    const auto& [tablet_id, tablet] = entry;
    const auto is_usable = [&](const ReplicaView& replica) {
      return view.is_server_live(replica.server_id) &&
             (replica.state == pb::REPLICA_STATE_RUNNING ||
              replica.state == pb::REPLICA_STATE_OPENING);
    };
    return catalog.get_skipped_ids().contains_id(tablet_id.value) &&
           (!tablet.description || tablet.description->table().table_id() == table_id.value) &&
           std::ranges::any_of(tablet.replicas, is_usable);
  });
}

std::vector<TabletId> list_unreported_tablets(const Catalog& catalog, const ClusterView& view,
                                              const pb::RangeRecord& range) {
  if (range.has_initial_table_index() || !range.may_have_lost_placement()) return {};
  return {std::from_range, list_tablet_ids(range) | std::views::filter([&](TabletId tablet_id) {
                             return catalog.predates_recovery(tablet_id) &&
                                    view.get_tablet(tablet_id).newest_membership.members().empty();
                           })};
}

}  // namespace nyala
