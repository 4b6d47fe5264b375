// Rejects the expressions that some replica of the cluster may be unable to evaluate.
#pragma once

#include "common/version_gate.h"
#include "exec/scan_plan.h"

namespace nyala {

/// Returns kUnsupported if `plan` uses a feature that is not enabled. `plan` need not be valid.
Result<void> check_plan_features(const VersionGate& gate, const ScanPlan& plan);

/// The same for the row programs of `operations`, which validate_operations must have accepted.
/// Call it before they enter a log, and never when applying one: the gates of replicas differ.
Result<void> check_operation_features(const VersionGate& gate, std::string_view operations);

}  // namespace nyala
