// Operations on pb::FenceRecord.
#pragma once

#include "common/ids.h"
#include "protocol/fence.pb.h"

namespace nyala {

inline constexpr uint64_t kAbandonedEpoch = UINT64_MAX;

/// Returns the lowest registration epoch with which `server_id` may serve.
uint64_t get_min_registration_epoch(const pb::FenceRecord& record, ServerId server_id);

/// Returns an empty entry if `record` has none for `tablet_id`.
const pb::FenceRecord::Tablet& get_tablet_fence(const pb::FenceRecord& record, TabletId tablet_id);
const pb::FenceRecord::Table& get_table_fence(const pb::FenceRecord& record, TableId table_id);

/// True if merging `other` into `record` would change nothing.
bool includes_fence_record(const pb::FenceRecord& record, const pb::FenceRecord& other);

/// Raises each part of `record` to that of `other`. Returns whether `record` has changed.
bool merge_fence_record(pb::FenceRecord& record, const pb::FenceRecord& other);

}  // namespace nyala
