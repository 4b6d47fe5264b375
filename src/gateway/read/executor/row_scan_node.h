// The NyalaScan executor node, which streams the rows of one relation.
//
// Its CustomScan has a packed ScanDescription in custom_private, the conditions that are not pushed
// in qual, and two lists in custom_exprs: the runtime values, and all conditions in their order of
// evaluation. The latter replace qual in an execution that cannot push every filter. Its
// custom_plans are the joined inputs.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

extern const CustomScanMethods kRowScanMethods;

}  // namespace nyala
