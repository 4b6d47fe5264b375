#include "gateway/statement_admission.h"

#include <algorithm>
#include <string_view>
#include <utility>

#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/shared_state.h"

extern "C" {
#include <access/transam.h>
#include <storage/ipc.h>
#include <storage/latch.h>
#include <storage/proc.h>
#include <tcop/tcopprot.h>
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
/// A query that waits this long is rejected.
constexpr auto kMaxQueryWait = 200ms;
/// For this long after a rejection, a query is rejected at once unless the releases of one window
/// would admit it. So the excess holds no connection, and the admitted queries wait less.
constexpr auto kOverloadDuration = 1s;
constexpr auto kRateWindow = 50ms;
/// A query whose text has less than this part of the delayed ones may wait for more windows. So the
/// frequent queries bear an overload, and their rejections keep the queue short for the others.
constexpr int64_t kFrequentShareDivisor = 8;
constexpr int64_t kRareQueryWindowCount = 2;
/// These three are for AdmissionState::RepeatedRejection.
constexpr int kRepetitionsPerRejection = 4;
constexpr int kMaxRepetitionCount = 256;
constexpr auto kRepetitionDuration = 50ms;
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

/// An operator's queries of the system views must also run under overload.
bool reads_user_relation(const List* range_table) {
  foreach_node(RangeTblEntry, entry, range_table) {
    if (entry->relid >= FirstNormalObjectId ||
        (entry->subquery != nullptr && reads_user_relation(entry->subquery->rtable)) ||
        entry->rtekind == RTE_CTE) {
      return true;
    }
  }
  return false;
}

/// Rejecting any other statement would lose work, or leave its client unsure of its effects.
bool is_rejectable(const Node* query) {
  if (query == nullptr || IsTransactionBlock()) return false;
  const auto is_read = [](const auto* statement) {
    return statement->commandType == CMD_SELECT && !statement->hasModifyingCTE &&
           reads_user_relation(statement->rtable);
  };
  return IsA(query, Query) ? is_read(reinterpret_cast<const Query*>(query))
                           : is_read(reinterpret_cast<const PlannedStmt*>(query));
}

[[noreturn]] void reject_query() {
  get_state().last_rejection_time = Clock::now();
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES),
          errmsg("the gateway is overloaded: %d statements are running and others are waiting",
                 get_settings().max_active_statements),
          errhint("Retry after a random delay."));
}

size_t hash_statement_text() {
  return std::hash<std::string_view>()(debug_query_string != nullptr ? debug_query_string : "");
}

void repeat_rejection() {
  AdmissionState& state = get_state();
  const Clock::time_point now = Clock::now();
  if (now > state.rejection_expiry_time.load()) return;
  const size_t text_hash = hash_statement_text();
  auto& rejection = state.repeated_rejections[text_hash % state.repeated_rejections.size()];
  if (rejection.text_hash != text_hash || now > rejection.expiry_time.load() ||
      rejection.remaining_count <= 0 || rejection.remaining_count-- <= 0) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES),
          errmsg("the cluster is overloaded with queries of this kind"),
          errhint("Retry after a random delay."));
}

int64_t measure_releases_per_window(Clock::time_point now) {
  AdmissionState& state = get_state();
  Clock::time_point start_time = state.window_start_time;
  if (now - start_time >= kRateWindow &&
      state.window_start_time.compare_exchange_strong(start_time, now)) {
    const uint64_t release_count = state.release_count;
    const auto new_count = static_cast<double>(
        static_cast<int64_t>(release_count - state.window_start_count.exchange(release_count)));
    state.releases_per_window = static_cast<int64_t>(new_count * kRateWindow / (now - start_time));
  }
  return state.releases_per_window;
}

/// Records that the session's query finds no free slot. Returns true if many of those have its
/// text.
bool record_delayed_query() {
  auto& hashes = get_state().delayed_text_hashes;
  const size_t text_hash = hash_statement_text();
  const uint64_t index = get_state().delayed_query_count++;
  hashes[index % hashes.size()] = text_hash;
  return std::cmp_greater_equal(
      std::count(hashes.begin(), hashes.end(), text_hash) * kFrequentShareDivisor,
      std::min(index + 1, hashes.size()));
}

/// True if a query that arrives now would probably wait for too long, under an overload that has
/// lasted.
bool is_queue_full() {
  const int64_t position = get_position(get_state().next_ticket);
  if (position <= 0) return false;
  const Clock::time_point now = Clock::now();
  const int64_t window_count = record_delayed_query() ? 1 : kRareQueryWindowCount;
  // One query always waits, because only waiters release the expired slots.
  return position > window_count * std::max<int64_t>(measure_releases_per_window(now), 1) &&
         now - get_state().last_rejection_time.load() < kOverloadDuration;
}

void wait_for_slot(uint64_t ticket, bool may_reject) {
  AdmissionState& state = get_state();
  state.waiters[ticket % state.waiters.size()] = MyProcNumber;
  const Clock::time_point start_time = Clock::now();
  for (int64_t position; (position = get_position(ticket)) > 0;) {
    std::chrono::milliseconds timeout = kExpiryCheckInterval + position * kTimeoutPerPosition;
    if (may_reject) {
      const auto remaining = start_time + kMaxQueryWait - Clock::now();
      if (remaining <= 0s) reject_query();
      timeout = std::min(timeout, std::chrono::ceil<std::chrono::milliseconds>(remaining));
    }
    const int events = WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
                                 std::min(timeout, kMaxWaitTimeout).count(), state.wait_event);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    if ((events & WL_TIMEOUT) != 0) release_expired_slots();
  }
}

}  // namespace

void acquire_statement_slot(const Node* query) {
  AdmissionState& state = get_state();
  if (MyProcPort == nullptr || std::cmp_greater_equal(MyProcNumber, state.start_times.size()) ||
      std::exchange(get_session_context().is_admitted, true)) {
    return;
  }
  if (state.wait_event == 0) state.wait_event = WaitEventExtensionNew("NyalaAdmission");
  const bool may_reject = get_session_context().is_request_rejectable = is_rejectable(query);
  if (may_reject) repeat_rejection();
  if (may_reject && is_queue_full()) reject_query();
  const uint64_t ticket = state.next_ticket++;
  if (get_position(ticket) > 0) {
    PG_ENSURE_ERROR_CLEANUP(cancel_wait, 0);
    wait_for_slot(ticket, may_reject);
    PG_END_ENSURE_ERROR_CLEANUP(cancel_wait, 0);
  }
  // An earlier session with this number may have exited with its slot.
  if (state.start_times[MyProcNumber].exchange(Clock::now()) != Clock::time_point())
    release_ticket();
}

bool may_reject_reads(const EState* statement) {
  const SessionContext& session = get_session_context();
  return session.is_admitted && session.is_request_rejectable &&
         is_rejectable(reinterpret_cast<const Node*>(statement->es_plannedstmt));
}

void record_rejected_read() {
  AdmissionState& state = get_state();
  const Clock::time_point now = Clock::now();
  const size_t text_hash = hash_statement_text();
  auto& rejection = state.repeated_rejections[text_hash % state.repeated_rejections.size()];
  const bool is_repeated =
      rejection.text_hash.exchange(text_hash) == text_hash && now <= rejection.expiry_time.load();
  // A lost update only changes which statement is rejected.
  rejection.remaining_count =
      std::min((is_repeated ? rejection.remaining_count.load() : 0) + kRepetitionsPerRejection,
               kMaxRepetitionCount);
  rejection.expiry_time = state.rejection_expiry_time = now + kRepetitionDuration;
}

void release_statement_slot() {
  if (std::exchange(get_session_context().is_admitted, false) &&
      get_state().start_times[MyProcNumber].exchange({}) != Clock::time_point()) {
    release_ticket();
  }
}

void set_slot_lent(bool is_lent) {
  if (is_lent) return release_ticket();
  --get_state().release_count;
}

}  // namespace nyala
