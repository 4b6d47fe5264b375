// Decides whether DDL concerns the functions of a row security policy. Requires C++ mode.
#pragma once

#include "common/ids.h"
#include "gateway/changes/policy_tables.h"

namespace nyala {

/// True if a function's body is a string, and DDL after `timestamp` has changed an object that the
/// policy may use. It must cover whatever historical_reads.h rejects once such a body runs.
bool may_ddl_affect_bodies(const PolicyTables& policy, Timestamp timestamp);

}  // namespace nyala
