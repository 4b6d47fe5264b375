// Tracks the PostgreSQL snapshots that functions read under although no statement owns them, such
// as those of a PL/pgSQL expression and of the arguments of CALL. Requires C++ mode.
#pragma once

#include <memory>

#include "gateway/postgres.h"

namespace nyala {

struct SharedSnapshot;

/// Returns null if `postgres_snapshot` has not been added.
std::shared_ptr<SharedSnapshot> find_borrowed_snapshot(const SnapshotData* postgres_snapshot);
/// Keeps `shared` while PostgreSQL uses `postgres_snapshot`, which must be active or registered.
void add_borrowed_snapshot(SnapshotData* postgres_snapshot, std::shared_ptr<SharedSnapshot> shared);
/// Releases those that PostgreSQL no longer uses, and with them their leases.
void release_unused_snapshots();
/// Releases all. Call it when the transaction ends.
void release_borrowed_snapshots();

}  // namespace nyala
