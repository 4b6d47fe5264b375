// After a recovery of the masters: the tablets with skipped IDs, which only the lost changes have
// listed. Such a tablet is deleted only once it is known to hold no rows of a listed table.
// Sans-IO.
#pragma once

#include "master/placement/reconciler.h"

namespace nyala {

/// Plans the descriptions, adoptions and deletions of those tablets.
void plan_skipped_tablets(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                          ReconciliationPlan& plan);

/// True if `table_id` may still adopt a tablet that a server has reported.
bool is_adoption_pending(const Catalog& catalog, const ClusterView& view, ClusterLoad& load,
                         TableId table_id);

/// Fails with kUnavailable if the lost changes may have added a range to `table` that it has yet to
/// adopt. Down servers without pb::ServerRecord::checked_next_id may have it.
Result<void> check_ranges_complete(const Catalog& catalog, const ClusterView& view,
                                   const pb::TableDefinition& table);

/// True if the server's pb::ServerRecord::checked_next_id is outdated and can be raised.
bool can_record_server_check(const Catalog& catalog, const ClusterView& view, ServerId server_id);

/// True if a live server has a tablet with a skipped ID that may belong to `table_id`.
bool may_have_skipped_tablets(const Catalog& catalog, const ClusterView& view, TableId table_id);

/// Returns the tablets of `range` that the lost changes may have placed, and that no server has
/// reported. A second placement would start a second group with such an ID.
std::vector<TabletId> list_unreported_tablets(const Catalog& catalog, const ClusterView& view,
                                              const pb::RangeRecord& range);

}  // namespace nyala
