#pragma once

namespace nyala {

/// Registers a worker of this extension that can connect to the database. `function_name` is its
/// exported entry point. Requires PostgreSQL mode.
void register_background_worker(const char* name, const char* function_name,
                                int restart_delay_seconds);

}  // namespace nyala
