// After a recovery of the masters, the successors of missed splits replace their listed ancestor.
#pragma once

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"
#include "master/placement/cluster_load.h"

namespace nyala {

/// The reported tablets that no range lists.
struct UnlistedTablets {
  /// Those that descend from a listed tablet of each table.
  std::map<TableId, std::vector<TabletId>> descendant_ids;
  /// The others that have skipped IDs.
  std::set<TabletId> other_ids;
};

UnlistedTablets plan_split_adoptions(const Catalog& catalog, const ClusterView& view,
                                     ClusterLoad& load, pb::CatalogEntry::UpdateCluster& update);

/// True if a majority of the voters in `membership` run, and their leader has committed an entry. A
/// successor then no longer depends on its parent: every majority has a candidate with an entry,
/// for which a server without the replica votes too.
bool is_tablet_established(const ClusterView& view, TabletId tablet_id,
                           const pb::Membership& membership);

}  // namespace nyala
