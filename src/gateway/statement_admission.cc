#include "gateway/statement_admission.h"

#include <algorithm>
#include <utility>

#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/shared_state.h"

extern "C" {
#include <storage/ipc.h>
#include <storage/latch.h>
#include <storage/proc.h>
#include <utils/wait_event.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// A statement that takes longer continues without a slot, so that no stalled ones block the rest.
constexpr auto kMaxSlotDuration = 500ms;
constexpr auto kExpiryCheckInterval = 10ms;
/// A waiter's timeout grows with its position, which bounds the wakeups of all waiters together.
constexpr auto kTimeoutPerPosition = 1ms;
constexpr std::chrono::milliseconds kMaxWaitTimeout = 1s;
constexpr uint32_t kWaitClassMask = 0xFF00'0000;

AdmissionState& get_state() { return get_shared_state().admission; }

void release_ticket() {
  AdmissionState& state = get_state();
  const uint64_t admitted_ticket = state.release_count++ + get_settings().max_active_statements;
  if (admitted_ticket >= state.next_ticket) return;
  SetLatch(&GetPGProcByNumber(state.waiters[admitted_ticket % state.waiters.size()])->procLatch);
}

/// True if the session waits for its client, a lock or pg_sleep, and so uses no CPU.
bool is_blocked(const volatile PGPROC& process) {
  const uint32_t wait_class = process.wait_event_info & kWaitClassMask;
  return wait_class == PG_WAIT_CLIENT || wait_class == PG_WAIT_LOCK ||
         wait_class == PG_WAIT_TIMEOUT;
}

void release_expired_slots() {
  AdmissionState& state = get_state();
  const Clock::time_point now = Clock::now();
  if (now < state.next_expiry_check_time.load()) return;
  state.next_expiry_check_time = now + kExpiryCheckInterval;
  for (size_t number = 0; number < std::min<size_t>(MaxBackends, state.start_times.size());
       ++number) {
    Clock::time_point start_time = state.start_times[number];
    if (start_time != Clock::time_point() &&
        (now - start_time > kMaxSlotDuration || is_blocked(*GetPGProcByNumber(number))) &&
        state.start_times[number].compare_exchange_strong(start_time, {})) {
      release_ticket();
    }
  }
}

/// Returns the number of releases that `ticket` still needs.
int64_t get_position(uint64_t ticket) {
  return static_cast<int64_t>(ticket + 1 - get_state().release_count) -
         get_settings().max_active_statements;
}

void cancel_wait(int, Datum) { release_ticket(); }

void wait_for_slot(uint64_t ticket) {
  AdmissionState& state = get_state();
  state.waiters[ticket % state.waiters.size()] = MyProcNumber;
  const Clock::time_point start_time = Clock::now();
  for (int64_t position; (position = get_position(ticket)) > 0;) {
    const std::chrono::milliseconds timeout = kExpiryCheckInterval + position * kTimeoutPerPosition;
    const int events = WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
                                 std::min(timeout, kMaxWaitTimeout).count(), state.wait_event);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    if ((events & WL_TIMEOUT) != 0) release_expired_slots();
  }
  get_session_context().admission_wait = Clock::now() - start_time;
}

}  // namespace

void acquire_statement_slot() {
  AdmissionState& state = get_state();
  if (MyProcPort == nullptr || std::cmp_greater_equal(MyProcNumber, state.start_times.size()) ||
      std::exchange(get_session_context().is_admitted, true)) {
    return;
  }
  if (state.wait_event == 0) state.wait_event = WaitEventExtensionNew("NyalaAdmission");
  const uint64_t ticket = state.next_ticket++;
  get_session_context().admission_wait = {};
  if (get_position(ticket) > 0) {
    PG_ENSURE_ERROR_CLEANUP(cancel_wait, 0);
    wait_for_slot(ticket);
    PG_END_ENSURE_ERROR_CLEANUP(cancel_wait, 0);
  }
  // An earlier session with this number may have exited with its slot.
  if (state.start_times[MyProcNumber].exchange(Clock::now()) != Clock::time_point())
    release_ticket();
}

void release_statement_slot() {
  if (std::exchange(get_session_context().is_admitted, false) &&
      get_state().start_times[MyProcNumber].exchange({}) != Clock::time_point()) {
    release_ticket();
  }
}

}  // namespace nyala
