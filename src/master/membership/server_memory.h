// Rejects table changes whose replicas and schemas alone would fill the tablet servers' memory.
#pragma once

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// Returns kLimitExceeded if the tables after `request` do not fit the memory limits that the
/// servers have reported. Requires that the defaults of its new tables have been filled in.
Result<void> check_server_memory(const Catalog& catalog, const ClusterView& view,
                                 const pb::ChangeCatalogRequest& request);

}  // namespace nyala
