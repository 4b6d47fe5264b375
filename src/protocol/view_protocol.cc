#include "protocol/view_protocol.h"

#include "common/limits.h"
#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<BuildViewRequest> auto& value) {
  codec.code_fields(value.scan, value.max_state_bytes, value.earlier_timestamp);
  codec.require_condition(value.scan.snapshot_mode == SnapshotMode::kAtTimestamp &&
                          value.earlier_timestamp <= value.scan.timestamp);
}
void visit_fields(auto& codec, MessageOf<ReadChangesRequest> auto& value) {
  codec.code_fields(value.scan, value.earlier_timestamp, value.is_reversed, value.columns,
                    value.max_row_count);
  codec.require_condition(value.scan.snapshot_mode == SnapshotMode::kAtTimestamp &&
                          value.earlier_timestamp <= value.scan.timestamp &&
                          value.columns.size() <= kMaxColumnCount);
}

NYALA_INSTANTIATE_MESSAGE(BuildViewRequest);
NYALA_INSTANTIATE_MESSAGE(ReadChangesRequest);

}  // namespace nyala
