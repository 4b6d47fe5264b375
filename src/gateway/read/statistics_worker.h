// The background worker that keeps the planner's column statistics current, as autovacuum does for
// heap tables. Each gateway has its own statistics.
#pragma once

namespace nyala {

/// Requires the postmaster, while it preloads the extension.
void register_statistics_worker();

}  // namespace nyala
