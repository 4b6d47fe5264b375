#include "gateway/write/retry/session_locks.h"

#include <cstring>
#include <string_view>
#include <vector>

#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <storage/lock.h>
#include <utils/fmgrtab.h>
}

namespace nyala {
namespace {

struct SessionLock {
  LOCKTAG tag;
  LOCKMODE mode;
  int64 hold_count;
};

}  // namespace

/// Listing locks blocks all of the gateway's locking, so this is created at the first use of one.
struct SavedSessionLocks {
  std::vector<SessionLock> locks;
};

namespace {

/// Requires that the backend holds the lock.
int64 count_session_holds(const LOCKTAG& tag, LOCKMODE mode) {
  LOCALLOCK* lock = nullptr;
  LockAcquireExtended(&tag, mode, true, true, true, &lock, false);
  LockRelease(&tag, mode, true);
  for (int index = 0; index < lock->numLockOwners; ++index) {
    if (lock->lockOwners[index].owner == nullptr) return lock->lockOwners[index].nLocks;
  }
  return 0;
}

List* list_session_locks() {
  const LockData* all_locks = GetLockStatusData();
  List* locks = NIL;
  for (int index = 0; index < all_locks->nelements; ++index) {
    const LockInstanceData& held = all_locks->locks[index];
    if (held.pid != MyProcPid || held.locktag.locktag_type != LOCKTAG_ADVISORY) continue;
    for (const LOCKMODE mode : {ShareLock, ExclusiveLock}) {
      if ((held.holdMask & LOCKBIT_ON(mode)) == 0) continue;
      auto* lock = palloc_object(SessionLock);
      *lock = {held.locktag, mode, count_session_holds(held.locktag, mode)};
      locks = lappend(locks, lock);
    }
  }
  return locks;
}

bool is_advisory_lock_function(Oid function_id) {
  if (function_id > fmgr_last_builtin_oid) return false;
  const uint16 index = fmgr_builtin_oid_index[function_id];
  return index != InvalidOidBuiltinMapping &&
         std::string_view(fmgr_builtins[index].funcName).contains("_advisory_");
}

}  // namespace

void save_session_locks(Oid function_id) {
  const std::shared_ptr<RetryContext>& retry = get_statement_context().retry;
  if (retry == nullptr || retry->session_locks.find_state() != nullptr ||
      !is_advisory_lock_function(function_id)) {
    return;
  }
  const List* locks = list_session_locks();
  cpp_call([&] {
    SavedSessionLocks saved;
    foreach_ptr(SessionLock, lock, locks) saved.locks.push_back(*lock);
    retry->session_locks.get_state() = std::move(saved);
  });
}

// Acquiring first keeps the locks that the session held throughout.
void restore_session_locks() {
  const SavedSessionLocks* saved = get_statement_context().retry->session_locks.find_state();
  if (saved == nullptr) return;
  List* current_locks = list_session_locks();
  for (const SessionLock& lock : saved->locks) {
    for (int64 count = 0; count < lock.hold_count; ++count)
      LockAcquire(&lock.tag, lock.mode, true, false);
  }
  foreach_ptr(SessionLock, lock, current_locks) {
    for (int64 count = 0; count < lock->hold_count; ++count)
      LockRelease(&lock->tag, lock->mode, true);
  }
  list_free_deep(current_locks);
}

}  // namespace nyala
