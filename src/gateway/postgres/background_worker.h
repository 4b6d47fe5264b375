#pragma once

namespace nyala {

/// Registers a worker of this extension that can connect to the database. `function_name` is its
/// exported entry point. Requires PostgreSQL mode.
void register_background_worker(const char* name, const char* function_name,
                                int restart_delay_seconds);

/// Registers a worker without a database, which starts before any session and restarts at once.
void register_early_worker(const char* name, const char* function_name);

/// Connects as the bootstrap superuser, without the settings of ALTER ROLE and ALTER DATABASE.
/// `database_id` may be InvalidOid. Requires PostgreSQL mode.
void connect_background_worker(unsigned int database_id);

}  // namespace nyala
