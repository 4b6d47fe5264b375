// The list of tables, with the statistics and health that are summed over their tablets. Sans-IO.
#pragma once

#include <map>

#include "master/catalog/catalog.h"
#include "master/cluster_view.h"

namespace nyala {

/// Every gateway polls the list twice a second. The sums for those requests are reused for a time
/// that is proportional to their cost, so any number of gateways use about 1% of the event loop.
class TableSummaryCache {
 public:
  static constexpr Duration kMaxAgePerTablet = std::chrono::microseconds(100);

  /// The tables and their versions are always current, and so are the sums with definitions.
  pb::ListTablesResponse describe_tables(const Catalog& catalog, const ClusterView& view,
                                         bool omits_definitions);

 private:
  MonotonicTime expiry_time_;
  /// Without definitions.
  std::map<TableId, pb::ListTablesResponse::Entry> entries_;
};

}  // namespace nyala
