// Bounds the locks of the transaction that applies a restored DDL log. Requires C++ mode.
#pragma once

#include <vector>

#include "gateway/postgres.h"

extern "C" {
#include <storage/lock.h>
}

namespace nyala {

/// Returns the relation and object locks of this process.
std::vector<LockInstanceData> list_object_locks();

/// A restored log can create more objects than the lock table holds. It runs in a cluster without
/// objects of its own, and no session sees the new ones before the commit, so their locks protect
/// nothing. The locks that are held at construction remain.
class RestoredLockReleaser {
 public:
  RestoredLockReleaser();
  /// Call it after each entry, outside any subtransaction.
  void release_locks();

 private:
  const std::vector<LockInstanceData> initial_locks_;
};

}  // namespace nyala
