#include "gateway/ddl/ddl_priority.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "gateway/ddl/log_quota.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

extern "C" {
#include <storage/proc.h>
#include <storage/procarray.h>
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

using Clock = std::chrono::steady_clock;
using Priority = SharedState::DdlLockUse::Priority;

constexpr auto kPreemptionDelay = std::chrono::seconds(3);

SharedState::DdlLockUse& get_lock_use(ProcNumber number) {
  return get_shared_state().ddl_lock_uses.at(number);
}

bool can_remove_access() {
  constexpr std::array kTags = {CMDTAG_REVOKE, CMDTAG_REVOKE_ROLE, CMDTAG_ALTER_ROLE,
                                CMDTAG_DROP_ROLE, CMDTAG_DROP_OWNED};
  return ActivePortal != nullptr && std::ranges::contains(kTags, ActivePortal->commandTag);
}

}  // namespace

void wait_with_priority(absl::FunctionRef<void()> acquire_lock) {
  if (!AmRegularBackendProcess()) return acquire_lock();
  SharedState::DdlLockUse& use = get_lock_use(MyProcNumber);
  // setval and SECURITY DEFINER functions run DDL under another role.
  const bool is_superuser = pg_call([] { return superuser_arg(GetOuterUserId()); });
  use.priority = is_superuser      ? Priority::kSuperuser
                 : has_log_quota() ? Priority::kUnprivileged
                                   : Priority::kOwner;
  // Other DDL of a superuser is no reason to end an owner's migration.
  use.max_ended_priority =
      is_superuser && can_remove_access() ? Priority::kOwner : Priority::kUnprivileged;
  use.start_time = Clock::now();
  use.is_waiting = true;
  const absl::Cleanup end_wait = [&] {
    use.start_time = Clock::now();
    use.is_waiting = false;
  };
  acquire_lock();
}

void record_privileged_ddl() {
  if (!AmRegularBackendProcess()) return;
  std::atomic<Priority>& priority = get_lock_use(MyProcNumber).priority;
  priority = std::max(priority.load(), Priority::kOwner);
}

std::vector<int> list_outranked_holders(absl::FunctionRef<std::vector<int>(int)> list_blockers) {
  const auto is_old = [](const SharedState::DdlLockUse& use) {
    return Clock::now() > use.start_time.load() + kPreemptionDelay;
  };
  std::vector<int> pids;
  // Regular backends have the lowest numbers.
  for (ProcNumber number = 0; number < MaxConnections; ++number) {
    const SharedState::DdlLockUse& waiter = get_lock_use(number);
    if (!waiter.is_waiting || !is_old(waiter)) continue;
    for (const int pid : list_blockers(GetPGProcByNumber(number)->pid)) {
      const PGPROC* process = BackendPidGetProc(pid);
      if (process == nullptr || !process->isRegularBackend) continue;
      const SharedState::DdlLockUse& holder = get_lock_use(GetNumberFromPGProc(process));
      if (waiter.is_waiting && !holder.is_waiting && is_old(holder) &&
          holder.priority <= waiter.max_ended_priority) {
        pids.push_back(pid);
      }
    }
  }
  return pids;
}

}  // namespace nyala
