#include "gateway/postgres/backend_activity.h"

#include <ctime>
#include <utility>

#include "gateway/postgres.h"

extern "C" {
#include <storage/proc.h>
#include <utils/backend_status.h>
#include <utils/wait_event.h>
}

namespace nyala {
namespace {

constexpr uint32 kWaitClassMask = 0xFF000000;

uint32 get_wait_event(const PGPROC* process) {
  return *static_cast<const volatile uint32*>(&process->wait_event_info);
}

}  // namespace

std::function<bool()> make_activity_check(std::chrono::steady_clock::duration idle_timeout,
                                          std::function<bool()> is_lock_wait_idle) {
  using Clock = std::chrono::steady_clock;
  // The backend writes both sampled values as single words, and a stale one costs only one sample.
  return [idle_timeout, is_lock_wait_idle = std::move(is_lock_wait_idle), process = MyProc,
          last_statement_time = TimestampTz(), last_active_time = Clock::now()] mutable {
    const TimestampTz statement_time = GetCurrentStatementStartTimestamp();
    const bool is_idle = is_waiting_for_client(process, is_lock_wait_idle());
    if (std::exchange(last_statement_time, statement_time) != statement_time || !is_idle) {
      last_active_time = Clock::now();
    }
    return Clock::now() - last_active_time < idle_timeout;
  };
}

bool is_waiting_for_client(const PGPROC* process, bool includes_locks) {
  const uint32 event = get_wait_event(process);
  return event == WAIT_EVENT_CLIENT_READ || event == WAIT_EVENT_CLIENT_WRITE ||
         (includes_locks && (event & kWaitClassMask) == PG_WAIT_LOCK);
}

int64_t get_statement_time(const PGPROC* process) {
  pgstat_clear_backend_activity_snapshot();
  const PgBackendStatus* status = pgstat_get_beentry_by_proc_number(GetNumberFromPGProc(process));
  return status != nullptr ? status->st_state_start_timestamp : 0;
}

bool is_waiting_idly(const PGPROC* process) {
  return is_waiting_for_client(process, /*includes_locks=*/true) ||
         get_wait_event(process) == WAIT_EVENT_PG_SLEEP;
}

std::chrono::nanoseconds get_cpu_time(const PGPROC* process) {
  clockid_t clock_id = 0;
  timespec time{};
  if (clock_getcpuclockid(process->pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0)
    return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace nyala
