// Describes tables and servers from the catalog and the servers' reports.
#pragma once

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"
#include "master/placement/failure_domains.h"

namespace nyala {

/// True if every tablet has a leader with the current schema, and the dropped ones are fenced.
bool is_table_ready(const Catalog& catalog, const ClusterView& view, const pb::TableRecord& table);

pb::GetTableResponse describe_table(const Catalog& catalog, const ClusterView& view,
                                    const pb::TableRecord& table);

/// Leaves the definition empty.
pb::ListTablesResponse::Entry summarize_table(const Catalog& catalog, const ClusterView& view,
                                              PlacementChecker& placement,
                                              const pb::TableRecord& table);
/// See GetClusterStatusRequest.lists_only_addresses.
pb::GetClusterStatusResponse list_server_addresses(const Catalog& catalog, const ClusterView& view);

void add_tablet_statistics(const TabletView& tablet, pb::TableStatistics& statistics);
/// Returns true if the tablet has only added to tablet_count.
bool add_tablet_health(const ClusterView& view, PlacementChecker& placement,
                       const pb::TabletRecord& record, uint32_t replication_factor,
                       pb::TabletHealth& health);

/// Returns the broken links between tablet servers, ordered by address.
std::vector<pb::GetClusterStatusResponse::BrokenLink> list_broken_links(const Catalog& catalog,
                                                                        const ClusterView& view);

pb::TimestampTabletStatus describe_timestamp_tablet(const Catalog& catalog,
                                                    const ClusterView& view);

/// See pb::GetClusterStatusResponse::health.
/// Procedures that wait for counts of zero, such as a rolling restart, must wait for the timestamp
/// tablet too.
void add_timestamp_health(const Catalog& catalog, const ClusterView& view,
                          pb::TabletHealth& health);
pb::TabletHealth assess_cluster_health(const Catalog& catalog, const ClusterView& view);

/// Omits the servers that have left for good: replaced or decommissioned, down and without
/// replicas.
void describe_servers(const Catalog& catalog, const ClusterView& view, const MasterOptions& options,
                      bool includes_metrics, pb::GetClusterStatusResponse& response);

}  // namespace nyala
