#include "gateway/write/retry/session_locks.h"

#include <cstring>
#include <string_view>
#include <utility>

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

bool is_tracking = false;
/// Listing locks blocks all of the gateway's locking, so it waits for the first use of one.
bool has_initial_locks = false;
/// SessionLock in TopMemoryContext.
List* initial_locks = NIL;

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

List* list_session_locks(MemoryContext result_memory) {
  const LockData* all_locks = GetLockStatusData();
  const MemoryContext caller_memory = MemoryContextSwitchTo(result_memory);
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
  MemoryContextSwitchTo(caller_memory);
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
  if (!is_tracking || has_initial_locks || !is_advisory_lock_function(function_id)) return;
  initial_locks = list_session_locks(TopMemoryContext);
  has_initial_locks = true;
}

void start_tracking_session_locks() { is_tracking = true; }

void stop_tracking_session_locks() {
  is_tracking = has_initial_locks = false;
  list_free_deep(std::exchange(initial_locks, NIL));
}

// Acquiring first keeps the locks that the session held throughout.
void restore_session_locks() {
  if (!has_initial_locks) return;
  List* current_locks = list_session_locks(CurrentMemoryContext);
  foreach_ptr(SessionLock, lock, initial_locks) {
    for (int64 count = 0; count < lock->hold_count; ++count)
      LockAcquire(&lock->tag, lock->mode, true, false);
  }
  foreach_ptr(SessionLock, lock, current_locks) {
    for (int64 count = 0; count < lock->hold_count; ++count)
      LockRelease(&lock->tag, lock->mode, true);
  }
  list_free_deep(current_locks);
}

}  // namespace nyala
