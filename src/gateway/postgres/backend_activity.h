// Lets other threads of a backend find out whether it is idle.
#pragma once

#include <chrono>
#include <functional>

struct PGPROC;

namespace nyala {

/// The result samples the backend's state, and returns false once all samples of `idle_timeout`
/// have found it waiting for its client, or for a lock while `is_lock_wait_idle` returned true,
/// without a new statement. One thread at a time may call it.
std::function<bool()> make_activity_check(std::chrono::steady_clock::duration idle_timeout,
                                          std::function<bool()> is_lock_wait_idle);

/// True if the process waits for its client, or with `includes_locks` for a lock.
bool is_waiting_for_client(const PGPROC* process, bool includes_locks);
/// Returns when the process last began or ended a statement. Requires PostgreSQL mode.
int64_t get_statement_time(const PGPROC* process);
/// True if the process waits for its client, a lock or the end of pg_sleep.
bool is_waiting_idly(const PGPROC* process);
/// Returns the CPU time of all threads of the process, or zero if it has exited.
std::chrono::nanoseconds get_cpu_time(const PGPROC* process);

}  // namespace nyala
