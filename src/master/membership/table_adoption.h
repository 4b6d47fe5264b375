// Gives a table the tablets of a rewrite or truncation that recovered masters have missed. Sans-IO.
#pragma once

#include <optional>
#include <span>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// DDL has removed every tablet of the ranges of `table` that have `is_range_removed`. `tablet_ids`
/// are described tablets of the table or of its rewrites. The table's own replace each such range,
/// and add each unlisted one, that their open ones cover. Those of a rewrite must cover all ranges.
/// If its columns cannot serve as the table's, or with `needs_new_table`, the tablets become the
/// new table `recovered_ID`.
std::optional<pb::CatalogEntry::AdoptTable> plan_table_adoption(
    const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table,
    const std::vector<bool>& is_range_removed, std::span<const TabletId> tablet_ids,
    bool needs_new_table = false);

/// Returns the creation of the table `recovered_ID`, for `first_id`. It has the columns of
/// `stored`, and the ranges and options of `table`.
pb::CatalogEntry::ChangeTables make_recovered_table(const Catalog& catalog,
                                                    const pb::TableRecord& table,
                                                    const pb::TableDefinition& stored,
                                                    TabletId first_id);

/// True if `bounds` overlap no range of `table`.
bool is_range_unlisted(const pb::TableRecord& table, const pb::RangeBounds& bounds);

/// True if the tablet's leader has described it as open.
inline bool is_tablet_open(const TabletView& tablet) {
  return tablet.description && tablet.description->is_open();
}

/// Sets tablet_id, membership and recovery_epoch.
pb::TabletRecord make_reported_record(const ClusterView& view, TabletId tablet_id);

}  // namespace nyala
