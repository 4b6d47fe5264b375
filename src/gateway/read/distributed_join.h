// Adds a joined input to the DistributedPlan of a scan. Requires C++ mode.
#pragma once

#include "gateway/read/remote_scan.h"

namespace nyala {

/// Translates join join_index of `description`, whose input is `input`, and adds its columns to
/// `translator`. Throws UnsupportedExpression without having changed `remote`.
void add_distributed_join(const ScanDescription& description, int join_index, PlanState& input,
                          ExpressionTranslator& translator, RemoteScan& remote);

}  // namespace nyala
