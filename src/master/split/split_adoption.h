// After a recovery of the masters: the tablets with skipped IDs. The successors of missed splits
// replace their listed ancestor, and the IDs of all other such tablets are retired.
#pragma once

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

void plan_adoptions(const Catalog& catalog, const ClusterView& view,
                    pb::CatalogEntry::UpdateCluster& update);

/// True if a majority of the voters in `membership` run, and one of them leads. The rows of a
/// successor then no longer depend on its parent.
bool is_tablet_established(const ClusterView& view, TabletId tablet_id,
                           const pb::Membership& membership);

}  // namespace nyala
