// The part of `nyala recover` that gives the unlisted tablets to tables. Sans-IO.
//
// The tablets that one statement has created for one range are a storage generation. Each range of
// a table takes the highest complete generation that has rows, unless its own tablets are still
// open. Every other complete generation joins a new table recovered_N, and the rest stays on disk.
#pragma once

#include "master/placement/cluster_load.h"

namespace nyala {

struct AdoptionPlan {
  /// Only has adoptions, retired IDs and the end of is_adoption_pending. Empty while the plan
  /// waits, and once it has been carried out.
  pb::CatalogEntry::UpdateCluster update;
  /// The unlisted tablets that need a restart from a survivor first.
  std::vector<TabletId> restarted_ids;
  /// The listed tablets that the plan replaces.
  std::set<TabletId> replaced_ids;
  /// The tablets of no complete generation.
  std::vector<TabletId> leftover_ids;
};

/// Sets `description.adoption` unless there is nothing to do or to report.
AdoptionPlan plan_adoption(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                           pb::RecoverTabletsResponse& description);

}  // namespace nyala
