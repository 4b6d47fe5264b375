#include "master/membership/unlisted_tablets.h"

#include <algorithm>

#include "master/catalog/table_change.h"
#include "master/split/split_adoption.h"
#include "protocol/permanent_id.h"

namespace nyala {
namespace {

/// Each description has a schema, so this bounds the size of a heartbeat.
constexpr size_t kMaxDescriptionsPerPass = 64;

/// True if the tablet stems from a split of one that the catalog has known.
bool is_known_successor(const Catalog& catalog, const TabletView& tablet) {
  const TabletId origin_id = tablet.origin.value_or({}).tablet_id;
  return origin_id && !catalog.get_skipped_ids().contains_id(origin_id.value);
}

/// True if the described tablet is open, and accepts the clients of the lost changes.
bool accepts_clients(const ClusterView& view, const TabletView& tablet) {
  const ReplicaView* leader = view.find_leader(tablet);
  return leader != nullptr && tablet.description->is_open() &&
         leader->schema_version < get_unused_schema_version(tablet) - 1;
}

/// Only a leader says whether the tablet is open.
void request_descriptions(const ClusterView& view, std::span<const TabletId> tablet_ids,
                          ReconciliationPlan& plan) {
  size_t request_count = 0;
  for (const TabletId tablet_id : tablet_ids) {
    const TabletView& tablet = view.get_tablet(tablet_id);
    if (tablet.description && tablet.description->has_is_open()) continue;
    const ReplicaView* source = view.find_leader(tablet);
    for (const ReplicaView& replica : tablet.replicas) {
      if (!source && !tablet.description && view.is_replica_healthy(tablet, replica.server_id))
        source = &replica;
    }
    if (source == nullptr) continue;
    if (++request_count > kMaxDescriptionsPerPass) return;
    pb::TabletCommand& command = plan.commands.emplace_back(source->server_id).command;
    command.set_tablet_id(tablet_id.value);
    command.set_describe_tablet(true);
  }
}

/// A client with routes from the lost changes would not see what happens to its table now.
void reject_clients(const ClusterView& view, TabletId tablet_id, ReconciliationPlan& plan) {
  const TabletView& tablet = view.get_tablet(tablet_id);
  pb::TableDefinition& table = plan.unlisted_tables.emplace_back(tablet.description->table());
  table.set_min_write_version(get_unused_schema_version(tablet) - 1);
  write_schema_version(*table.mutable_schema(), table.min_write_version());
  PlannedCommand& planned = plan.commands.emplace_back(view.find_leader(tablet)->server_id);
  planned.table = &table;
  planned.command.set_tablet_id(tablet_id.value);
  planned.command.mutable_alter_schema();
}

}  // namespace

void plan_unlisted_tablets(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                           ReconciliationPlan& plan) {
  const UnlistedTablets unlisted = plan_split_adoptions(catalog, view, load, plan.update);
  std::vector<TabletId> tablet_ids(std::from_range, unlisted.other_ids);
  tablet_ids.append_range(unlisted.descendant_ids | std::views::values | std::views::join);
  std::set<TableId> permanent_ids;
  for (const TabletId tablet_id : unlisted.other_ids) {
    const TabletView& tablet = view.get_tablet(tablet_id);
    if (!tablet.description) continue;
    const pb::TableDefinition& table = tablet.description->table();
    permanent_ids.insert(get_permanent_id(table));
    if (is_known_successor(catalog, tablet) && catalog.has_unfenced_tablets({table.table_id()})) {
      // DDL has dropped its ancestor, and waits until it is drained too.
      (*plan.update.add_adopted_dropped_tablets() = make_reported_record(view, tablet_id))
          .set_table_id(table.table_id());
    } else if (accepts_clients(view, tablet)) {
      reject_clients(view, tablet_id, plan);
    }
  }
  if (tablet_ids.empty()) return;
  for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
    if (!permanent_ids.contains(get_permanent_id(table.definition()))) continue;
    for (const pb::RangeRecord& range : table.ranges())
      tablet_ids.append_range(list_tablet_ids(range));
  }
  request_descriptions(view, tablet_ids, plan);
}

std::vector<TabletId> list_unlisted_tablets(const Catalog& catalog, const ClusterView& view) {
  const auto is_stored = [&](const ReplicaView& replica) {
    return replica.state != pb::REPLICA_STATE_DROPPED && view.is_server_live(replica.server_id);
  };
  std::vector<TabletId> tablet_ids;
  for (const auto& [first, end] : catalog.get_skipped_ids().get_ranges()) {
    for (auto entry = view.get_tablets().upper_bound({first - 1});
         entry != view.get_tablets().end() && entry->first.value < end; ++entry) {
      if (std::ranges::any_of(entry->second.replicas, is_stored))
        tablet_ids.push_back(entry->first);
    }
  }
  return tablet_ids;
}

bool is_adoption_pending(const Catalog& catalog) {
  return !catalog.get_servers().empty() &&
         std::ranges::all_of(catalog.get_servers() | std::views::values, [&](const auto& server) {
           return catalog.predates_recovery({server.checked_next_id()});
         });
}

Result<void> check_ranges_complete(const Catalog& catalog, const pb::TableDefinition& table) {
  if (!table.partition_schema().has_range_key_index() ||
      !catalog.predates_recovery({table.table_id()}) || !is_adoption_pending(catalog)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "table \"{}\" may have a range that the recovery of the masters has missed: "
                    "start every tablet server, and run `nyala recover`",
                    table.name());
}

bool may_adopt_tablets(const Catalog& catalog, const ClusterView& view, TableId table_id) {
  return catalog.predates_recovery({table_id.value}) && is_adoption_pending(catalog) &&
         std::ranges::any_of(list_unlisted_tablets(catalog, view), [&](TabletId tablet_id) {
           const auto& description = view.get_tablet(tablet_id).description;
           return !description || description->table().table_id() == table_id.value;
         });
}

bool may_serve_unlisted_rows(const Catalog& catalog, const ClusterView& view, TableId table_id) {
  const auto table = catalog.find_table(table_id, {});
  const TableId permanent_id = table ? get_permanent_id((*table)->definition()) : table_id;
  return std::ranges::any_of(list_unlisted_tablets(catalog, view), [&](TabletId tablet_id) {
    const TabletView& tablet = view.get_tablet(tablet_id);
    const auto is_usable = [&](const ReplicaView& replica) {
      return view.is_server_live(replica.server_id) &&
             (replica.state == pb::REPLICA_STATE_RUNNING ||
              replica.state == pb::REPLICA_STATE_OPENING);
    };
    if (std::ranges::none_of(tablet.replicas, is_usable)) return false;
    if (!tablet.description) return true;
    const pb::TableDefinition& stored = tablet.description->table();
    if (is_known_successor(catalog, tablet)) return stored.table_id() == table_id.value;
    return get_permanent_id(stored) == permanent_id && view.find_leader(tablet) != nullptr &&
           (!tablet.description->has_is_open() || accepts_clients(view, tablet));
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

pb::TabletRecord make_reported_record(const ClusterView& view, TabletId tablet_id) {
  pb::TabletRecord record;
  record.set_tablet_id(tablet_id.value);
  *record.mutable_membership() = view.get_tablet(tablet_id).newest_membership;
  record.set_recovery_epoch(view.get_tablet(tablet_id).recovery_epoch);
  return record;
}

// The view keeps a leader's description, and an earlier leading master has seen no later one.
uint32_t get_unused_schema_version(const TabletView& tablet) {
  return get_schema_version(tablet.description->table()) + 2;
}

}  // namespace nyala
