// The statements that PostgreSQL would run differently on a partition because it is a view.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// Runs COMMENT ON TABLE and CREATE TABLE ... LIKE of a partition as statements that every gateway
/// can replay, and then returns true. Throws for an index or a policy of a partition, and for ONLY
/// in a change that would reach the partitions. Requires C++ mode.
bool resolve_partition_references(const UtilityCall& call);

}  // namespace nyala
