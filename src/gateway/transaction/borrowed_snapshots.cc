#include "gateway/transaction/borrowed_snapshots.h"

#include <map>

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <utils/resowner.h>
#include <utils/snapmgr.h>
}

namespace nyala {

struct BorrowedSnapshots {
  /// Each key is registered once, so that no later snapshot can have its address.
  std::map<SnapshotData*, std::shared_ptr<SharedSnapshot>, std::less<>> snapshots;
};

namespace {

BorrowedSnapshots& get_borrowed() {
  return get_transaction_context().borrowed_snapshots.get_state();
}

void release_snapshots(bool includes_used) {
  auto& snapshots = get_borrowed().snapshots;
  for (auto entry = snapshots.begin(); entry != snapshots.end();) {
    SnapshotData* const snapshot = entry->first;
    if (!includes_used && (snapshot->active_count > 0 || snapshot->regd_count > 1)) {
      ++entry;
      continue;
    }
    entry = snapshots.erase(entry);
    pg_call([&] { UnregisterSnapshotFromOwner(snapshot, TopTransactionResourceOwner); });
  }
}

}  // namespace

std::shared_ptr<SharedSnapshot> find_borrowed_snapshot(const SnapshotData* postgres_snapshot) {
  const auto& snapshots = get_borrowed().snapshots;
  const auto entry = snapshots.find(postgres_snapshot);
  return entry != snapshots.end() ? entry->second : nullptr;
}

void add_borrowed_snapshot(SnapshotData* postgres_snapshot,
                           std::shared_ptr<SharedSnapshot> shared) {
  release_unused_snapshots();
  get_borrowed().snapshots.emplace(
      pg_call(
          [&] { return RegisterSnapshotOnOwner(postgres_snapshot, TopTransactionResourceOwner); }),
      std::move(shared));
}

void release_unused_snapshots() { release_snapshots(/*includes_used=*/false); }

void release_borrowed_snapshots() { release_snapshots(/*includes_used=*/true); }

}  // namespace nyala
