// After a recovery of the masters: the tablets with skipped IDs. The successors of missed splits
// replace their listed ancestor, and the IDs of all other such tablets are retired.
#pragma once

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

void plan_adoptions(const Catalog& catalog, const ClusterView& view,
                    pb::CatalogEntry::UpdateCluster& update);

/// True if a majority of the voters in `membership` run, and their leader has committed an entry. A
/// successor then no longer depends on its parent: every majority has a candidate with an entry,
/// for which a server without the replica votes too.
bool is_tablet_established(const ClusterView& view, TabletId tablet_id,
                           const pb::Membership& membership);

}  // namespace nyala
