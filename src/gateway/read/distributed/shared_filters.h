// Applies what all readers of a shared node filter by to the scans below it. PostgreSQL moves no
// condition into a WITH query that has several readers.
#pragma once

#include <span>

#include "exec/query/query_plan.h"

namespace nyala {

/// Only adds conditions that the readers imply. `consumer_counts` has an element for each node.
void push_shared_filters(QueryPlan& plan, std::span<const size_t> consumer_counts);

}  // namespace nyala
