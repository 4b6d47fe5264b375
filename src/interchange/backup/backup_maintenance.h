// Lists, verifies and expires the points of a backup. None of this needs a cluster, and it may run
// while another process adds points.
#pragma once

#include "interchange/backup/backup_store.h"

namespace nyala {

/// Oldest first.
Result<std::vector<BackupSummary>> list_points(const BackupStore& store,
                                               const ProgressObserver& observer);

struct VerificationSummary {
  size_t point_count = 0;
  size_t object_count = 0;
};

/// Reads each object of each point once. The error has a line for each one that is missing or
/// damaged.
Result<VerificationSummary> verify_points(const BackupStore& store, size_t job_count,
                                          const ProgressObserver& observer);

/// Removes the points before the last one at or before `time`, and the objects that no later point
/// needs. Returns the number of those points. It can be repeated after a failure.
Result<size_t> expire_points(const BackupStore& store, Timestamp time,
                             const ProgressObserver& observer);

/// Calls BackupStore::verify_object for each of `objects`, or only check_object.
Result<void> check_objects(const BackupStore& store, std::span<const pb::BackupObject> objects,
                           bool checks_digests, size_t job_count, const ProgressObserver& observer);

}  // namespace nyala
