// CREATE TABLE ... PARTITION OF, and DROP TABLE and TRUNCATE of a partition.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The utility step that runs them as changes of the parent's ranges and as DDL of the partition's
/// view. Only that DDL is logged, so no replay evaluates a bound.
void run_partition_statement(const UtilityCall& call, NextStep<UtilityCall> run_next);

}  // namespace nyala
