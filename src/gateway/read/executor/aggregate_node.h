// The NyalaAggregate executor node, and the NyalaGroups node that feeds its second level.
//
// The CustomScan has a packed ScanDescription in custom_private and the runtime values in
// custom_exprs. Its custom_plans are the fallback, the joined inputs and, if it is regrouped, the
// second level. The fallback is PostgreSQL's plan for the same rows, and is initialized only when
// an execution cannot be pushed or fails on the servers.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

extern const CustomScanMethods kAggregateScanMethods;
extern const CustomScanMethods kGroupScanMethods;

}  // namespace nyala
