// Estimates what the distribution of a subtree of a plan would gain. Requires PostgreSQL mode
// unless stated.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Raises no error.
bool is_row_scan(const Plan* plan);

/// Estimates the rows that the gateway receives from the servers in one execution of `plan`. A row
/// that it sends back to each server counts as several, times `server_factor`.
double estimate_received_rows(Plan* plan, double server_factor = 1);

/// False for a node that only passes on rows, or whose parent requires its type. Requires C++ mode.
bool can_benefit(Plan* plan, double max_row_count);

/// True if a limit needs so few rows of `plan` that the gateway computes them sooner than the
/// servers compute all. `max_cost` is the least total cost of its ancestors. Raises no error.
bool is_stopped_early(const Plan& plan, Cost max_cost);

/// Raises no error.
bool needs_ordered_inputs(const Plan* plan);

}  // namespace nyala
