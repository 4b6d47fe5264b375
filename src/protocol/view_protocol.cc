#include "protocol/view_protocol.h"

#include "common/limits.h"
#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<BuildViewRequest> auto& value) {
  codec.code_fields(value.scan, value.max_state_bytes);
  codec.require_condition(value.scan.snapshot_mode == SnapshotMode::kAtTimestamp);
}
void visit_fields(auto& codec, MessageOf<ReadChangesRequest> auto& value) {
  codec.code_fields(value.scan, value.earlier_timestamp, value.is_reversed, value.columns);
  codec.require_condition(value.scan.snapshot_mode == SnapshotMode::kAtTimestamp &&
                          value.earlier_timestamp <= value.scan.timestamp &&
                          value.columns.size() <= kMaxColumnCount);
}

NYALA_INSTANTIATE_MESSAGE(BuildViewRequest);
NYALA_INSTANTIATE_MESSAGE(ReadChangesRequest);

}  // namespace nyala
