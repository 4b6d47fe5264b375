// The leading master's part in resource groups.
#pragma once

#include "master/catalog/catalog_replica.h"
#include "master/cluster_view.h"
#include "master/gateway/slot_allocator.h"

namespace nyala {

/// Thread ownership: the event loop.
class ResourceGroupService {
 public:
  /// `replica` must outlive this object.
  explicit ResourceGroupService(CatalogReplica& replica) : replica_(replica) {}

  /// Copies the groups of a current gateway into the catalog, and grants it slots. Requires that
  /// this master leads.
  void apply_report(const ClusterView& view, const pb::ReportGatewayRequest& report,
                    pb::ReportGatewayResponse& response);

 private:
  CatalogReplica& replica_;
  SlotAllocator slots_;
};

}  // namespace nyala
