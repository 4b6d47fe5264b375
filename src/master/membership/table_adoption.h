// Gives a table the tablets of a rewrite or truncation that recovered masters have missed. Sans-IO.
#pragma once

#include <optional>
#include <span>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// Requires that DDL has removed every tablet of `table`. `tablet_ids` are described tablets of the
/// table or of its rewrites. Returns nothing until the open ones cover every range of the table.
/// If their columns cannot serve as the table's, they become the new table `recovered_ID`.
std::optional<pb::CatalogEntry::AdoptTable> plan_table_adoption(
    const ClusterView& view, const pb::TableRecord& table, std::span<const TabletId> tablet_ids);

/// True if the tablet's leader has described it as open.
inline bool is_tablet_open(const TabletView& tablet) {
  return tablet.description && tablet.description->is_open();
}

/// Sets tablet_id, membership and recovery_epoch.
pb::TabletRecord make_reported_record(const ClusterView& view, TabletId tablet_id);

}  // namespace nyala
