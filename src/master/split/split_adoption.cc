#include "master/split/split_adoption.h"

#include <algorithm>

namespace nyala {
namespace {

/// The reported successors of one origin that no range lists, by Subbucket::node.
using Descendants = std::map<uint32_t, TabletId>;

bool contains_subbucket(Subbucket outer, Subbucket inner) {
  return outer.get_depth() <= inner.get_depth() && outer.contains_offset(inner.get_first_offset());
}

/// True if the tablet has a survivor and has lost its majority. `nyala recover` restarts only
/// listed tablets.
bool needs_recovery(const ClusterView& view, ClusterLoad& load, const TabletView& tablet) {
  const ServerList voters = load.list_voters(tablet.newest_membership);
  return !view.is_new() &&
         2 * std::ranges::count_if(voters, &ServerLoad::has_failed) >= std::ssize(voters) &&
         std::ranges::any_of(voters, [&](const ServerLoad* voter) {
           return view.is_replica_healthy(tablet, voter->server_id);
         });
}

/// Appends the widest `descendants` that are established or need a recovery, and that partition
/// `subbucket`, in the order of their hashes. Returns false if a part has none.
bool add_successors(const ClusterView& view, ClusterLoad& load, const Descendants& descendants,
                    Subbucket subbucket, pb::CatalogEntry::AdoptSplit& adoption) {
  if (subbucket.get_depth() == Subbucket::kMaxDepth) return false;
  for (const Subbucket half : {subbucket.get_half(0), subbucket.get_half(1)}) {
    if (const auto descendant = descendants.find(half.node); descendant != descendants.end()) {
      const TabletId tablet_id = descendant->second;
      const TabletView& tablet_view = view.get_tablet(tablet_id);
      if (is_tablet_established(view, tablet_id, tablet_view.newest_membership) ||
          needs_recovery(view, load, tablet_view)) {
        auto& successor = *adoption.add_successors();
        successor.set_tablet_id(tablet_id.value);
        successor.set_subbucket(half.node);
        *successor.mutable_membership() = tablet_view.newest_membership;
        successor.set_recovery_epoch(tablet_view.recovery_epoch);
        continue;
      }
    }
    if (!add_successors(view, load, descendants, half, adoption)) return false;
  }
  return true;
}

}  // namespace

bool is_tablet_established(const ClusterView& view, TabletId tablet_id,
                           const pb::Membership& membership) {
  const TabletView& tablet_view = view.get_tablet(tablet_id);
  const size_t running_count =
      std::ranges::count_if(membership.members(), [&](const pb::Member& member) {
        return !member.is_learner() && view.is_replica_healthy(tablet_view, {member.server_id()});
      });
  const ReplicaView* leader = view.find_leader(tablet_view);
  return 2 * running_count > count_voters(membership) && leader != nullptr &&
         leader->has_committed_entry;
}

UnlistedTablets plan_split_adoptions(const Catalog& catalog, const ClusterView& view,
                                     ClusterLoad& load, pb::CatalogEntry::UpdateCluster& update) {
  if (catalog.get_skipped_ids().get_ranges().empty()) return {};
  const auto is_skipped = [&](uint64_t id) { return catalog.get_skipped_ids().contains_id(id); };
  UnlistedTablets unlisted;
  std::set<TabletId>& unneeded_ids = unlisted.other_ids;
  std::map<TabletId, Descendants> descendants_by_origin;
  for (const auto& [tablet_id, tablet_view] : view.get_tablets()) {
    // Only a running replica reports its origin.
    if (!tablet_view.origin) continue;
    if (is_skipped(tablet_id.value)) {
      unneeded_ids.insert(tablet_id);
    } else if (const auto record = catalog.get_tablets().find(tablet_id);
               record == catalog.get_tablets().end() || record->second.parent_id() == 0) {
      continue;
    }
    descendants_by_origin[tablet_view.origin->tablet_id][tablet_view.origin->subbucket.node] =
        tablet_id;
  }
  if (unneeded_ids.empty()) return {};
  for (const pb::TableRecord& table : catalog.get_tables() | std::views::values) {
    for (const pb::RangeRecord& range : table.ranges()) {
      for (const pb::RangeTablet& listed : range.tablets()) {
        const auto descendants = descendants_by_origin.find({listed.origin_id()});
        if (descendants == descendants_by_origin.end()) continue;
        const Subbucket subbucket{listed.subbucket()};
        bool has_missed_split = false;
        for (const auto& [node, tablet_id] : descendants->second) {
          if (!contains_subbucket(subbucket, {node})) continue;
          has_missed_split |= unneeded_ids.erase(tablet_id) > 0;
          unlisted.descendant_ids[{table.definition().table_id()}].push_back(tablet_id);
        }
        pb::CatalogEntry::AdoptSplit adoption;
        adoption.set_parent_id(listed.tablet_id());
        if (has_missed_split &&
            add_successors(view, load, descendants->second, subbucket, adoption))
          *update.add_adopted_splits() = std::move(adoption);
      }
    }
  }
  return unlisted;
}

}  // namespace nyala
