#include "gateway/ddl/migration/restored_locks.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "gateway/postgres/error_bridge.h"

namespace nyala {

std::vector<LockInstanceData> list_object_locks() {
  LockData* data = pg_call([] { return GetLockStatusData(); });
  std::vector<LockInstanceData> locks;
  for (const LockInstanceData& lock : std::span(data->locks, data->nelements)) {
    const uint8 type = lock.locktag.locktag_type;
    if (lock.pid == MyProcPid && (type == LOCKTAG_RELATION || type == LOCKTAG_OBJECT))
      locks.push_back(lock);
  }
  pfree(data->locks);
  return locks;
}

RestoredLockReleaser::RestoredLockReleaser() : initial_locks_(list_object_locks()) {}

void RestoredLockReleaser::release_locks() {
  for (const LockInstanceData& lock : list_object_locks()) {
    const auto has_same_tag = [&](const LockInstanceData& other) {
      return std::memcmp(&lock.locktag, &other.locktag, sizeof(LOCKTAG)) == 0;
    };
    if (std::ranges::any_of(initial_locks_, has_same_tag)) continue;
    pg_call([&] {
      for (LOCKMODE mode = AccessShareLock; mode <= MaxLockMode; ++mode) {
        // Each call releases one acquisition.
        while (LockHeldByMe(&lock.locktag, mode, false) && LockRelease(&lock.locktag, mode, false))
          continue;
      }
    });
  }
}

}  // namespace nyala
