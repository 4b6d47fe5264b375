#include "protocol/load_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<LoadRowsRequest> auto& value) {
  auto& [tablet_id, identity, schema_version, operations] = value.write;
  codec.code_fields(tablet_id, identity, schema_version, operations, value.size_bytes,
                    value.row_count);
  codec.require_condition(!identity.is_restartable && !identity.is_binding &&
                          !identity.is_report_only && identity.fingerprint == 0 &&
                          identity.sequence != 0 && value.row_count != 0 &&
                          value.row_count <= value.size_bytes);
}
void visit_fields(auto& codec, MessageOf<BuildRequest> auto& value) {
  codec.code_fields(value.tablet_id, value.build_id, value.client_id, value.last_sequence,
                    value.first_attempt);
}
void visit_fields(auto& codec, MessageOf<LoadResponse> auto& value) {
  codec.code_fields(value.server_clock, value.build_id, value.commit_timestamp, value.failure);
}

NYALA_INSTANTIATE_MESSAGE(LoadRowsRequest);
NYALA_INSTANTIATE_MESSAGE(BuildRequest);
NYALA_INSTANTIATE_MESSAGE(LoadResponse);

}  // namespace nyala
