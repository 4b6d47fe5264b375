#include "gateway/postgres/backend_activity.h"

#include <atomic>
#include <ctime>
#include <utility>

#include "gateway/postgres.h"

extern "C" {
#include <storage/proc.h>
#include <utils/wait_event.h>
}

namespace nyala {
namespace {

constexpr uint32 kWaitClassMask = 0xFF000000;

}  // namespace

std::function<bool()> make_activity_check(std::chrono::steady_clock::duration idle_timeout,
                                          std::function<bool()> is_lock_wait_idle) {
  using Clock = std::chrono::steady_clock;
  // The backend writes both sampled values as single words, and a stale one costs only one sample.
  return [idle_timeout, is_lock_wait_idle = std::move(is_lock_wait_idle),
          wait_event = std::atomic_ref(MyProc->wait_event_info),
          last_statement_time = TimestampTz(), last_active_time = Clock::now()] mutable {
    const uint32 event = wait_event.load(std::memory_order_relaxed);
    const TimestampTz statement_time = GetCurrentStatementStartTimestamp();
    const bool is_idle = event == WAIT_EVENT_CLIENT_READ || event == WAIT_EVENT_CLIENT_WRITE ||
                         ((event & kWaitClassMask) == PG_WAIT_LOCK && is_lock_wait_idle());
    if (std::exchange(last_statement_time, statement_time) != statement_time || !is_idle) {
      last_active_time = Clock::now();
    }
    return Clock::now() - last_active_time < idle_timeout;
  };
}

bool is_waiting_idly(const PGPROC* process) {
  const uint32 event = *static_cast<const volatile uint32*>(&process->wait_event_info);
  return event == WAIT_EVENT_CLIENT_READ || event == WAIT_EVENT_CLIENT_WRITE ||
         event == WAIT_EVENT_PG_SLEEP || (event & kWaitClassMask) == PG_WAIT_LOCK;
}

std::chrono::nanoseconds get_cpu_time(const PGPROC* process) {
  clockid_t clock_id = 0;
  timespec time{};
  if (clock_getcpuclockid(process->pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0)
    return {};
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace nyala
