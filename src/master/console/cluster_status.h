// The parts of the cluster status beyond servers and tablets, and the verdict on all of it.
#pragma once

#include <span>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"
#include "replication/replica_host.h"

namespace nyala {

/// Returns kUnavailable while a new leading master cannot tell whether an unresponsive process is
/// down.
Result<void> check_status_is_known(const Catalog& catalog, const ClusterView& view,
                                   const MasterOptions& options);

/// Adds the broken links among tablet servers, and those of the leading master, which has
/// `leader_address` and `leader_peers`.
void describe_links(const Catalog& catalog, const ClusterView& view, const Address& leader_address,
                    std::span<const PeerStatus> leader_peers,
                    pb::GetClusterStatusResponse& response);

void describe_gateways(const ClusterView& view, const MasterOptions& options,
                       pb::GetClusterStatusResponse& response);

/// Adds one entry per table and kind, the oldest first.
void describe_open_scans(const Catalog& catalog, const ClusterView& view,
                         const MasterOptions& options, pb::GetClusterStatusResponse& response);

/// Requires that every other field is set.
void describe_problems(const Catalog& catalog, const ClusterView& view,
                       pb::GetClusterStatusResponse& response);

}  // namespace nyala
