// After a recovery of the masters: the tablets with skipped IDs, which only the lost changes have
// listed. The reconciler only keeps them from serving, and `nyala recover` decides what becomes of
// them: see table_adoption.h. Sans-IO.
#pragma once

#include "master/placement/reconciler.h"

namespace nyala {

/// Adopts the successors of missed splits, and collects the definitions of the other unlisted
/// tablets. It makes those reject their clients, or drops them with a dropped ancestor.
void plan_unlisted_tablets(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                           ReconciliationPlan& plan);

/// Returns the tablets with skipped IDs of which a live server has a replica.
std::vector<TabletId> list_unlisted_tablets(const Catalog& catalog, const ClusterView& view);

/// True from a recovery of the masters until `nyala recover` has placed the unlisted tablets.
bool is_adoption_pending(const Catalog& catalog);

/// Fails with kUnavailable if the lost changes may have added a range to `table` that it lacks.
Result<void> check_ranges_complete(const Catalog& catalog, const pb::TableDefinition& table);

/// True while `nyala recover` has yet to run, and a reported tablet may belong to `table_id`.
bool may_adopt_tablets(const Catalog& catalog, const ClusterView& view, TableId table_id);

/// True until the unlisted tablets of `table_id` reject their clients, or are dropped.
bool may_serve_unlisted_rows(const Catalog& catalog, const ClusterView& view, TableId table_id);

/// Returns the tablets of `range` that the lost changes may have placed, and that no server has
/// reported. A second placement would start a second group with such an ID.
std::vector<TabletId> list_unreported_tablets(const Catalog& catalog, const ClusterView& view,
                                              const pb::RangeRecord& range);

/// Sets tablet_id, membership and recovery_epoch.
pb::TabletRecord make_reported_record(const ClusterView& view, TabletId tablet_id);

/// Returns a schema version that no command of plan_unlisted_tablets gives the described tablet.
uint32_t get_unused_schema_version(const TabletView& tablet);

}  // namespace nyala
