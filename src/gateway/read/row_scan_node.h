// The NyalaScan executor node, which streams the rows of one relation.
//
// Its CustomScan has a packed ScanDescription in custom_private, the conditions that are not pushed
// in qual, and two lists in custom_exprs: the runtime values, and all conditions in their order of
// evaluation. The latter replace qual in an execution that cannot push every filter. Its
// custom_plans are the joined inputs.
#pragma once

#include "client/distributed_plan.h"
#include "gateway/postgres.h"

namespace nyala {

extern const CustomScanMethods kRowScanMethods;

/// Returns the table and the filter of a node. Throws UnsupportedExpression. Requires C++ mode.
DistributedPlan translate_row_scan(CustomScanState& node);

}  // namespace nyala
