#include "gateway/postgres/backend_activity.h"

#include <atomic>
#include <utility>

#include "gateway/postgres.h"

extern "C" {
#include <storage/proc.h>
#include <utils/wait_event.h>
}

namespace nyala {

std::function<bool()> make_activity_check(std::chrono::steady_clock::duration idle_timeout) {
  using Clock = std::chrono::steady_clock;
  // The backend writes both sampled values as single words, and a stale one costs only one sample.
  return [idle_timeout, wait_event = std::atomic_ref(MyProc->wait_event_info),
          last_statement_time = TimestampTz(), last_active_time = Clock::now()] mutable {
    const uint32 event = wait_event.load(std::memory_order_relaxed);
    const TimestampTz statement_time = GetCurrentStatementStartTimestamp();
    if (std::exchange(last_statement_time, statement_time) != statement_time ||
        (event != WAIT_EVENT_CLIENT_READ && event != WAIT_EVENT_CLIENT_WRITE)) {
      last_active_time = Clock::now();
    }
    return Clock::now() - last_active_time < idle_timeout;
  };
}

}  // namespace nyala
