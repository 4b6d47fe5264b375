// The RPC methods of import_record.proto.
#pragma once

#include "common/feature.h"
#include "protocol/import_record.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr Feature kImportRecordsFeature{.version = 7, .name = "records of imports"};

/// Returns the unfinished records.
inline constexpr ProtobufMethod<pb::ImportId, pb::ImportRecordList> kListImportRecordsMethod{
    {150}, PeerRole::kReadWrite};
/// Idempotent. Errors: kConflict if another owner has the record.
inline constexpr ProtobufMethod<pb::UpdateImportRecordRequest, pb::UpdateImportRecordResponse>
    kUpdateImportRecordMethod{{151}, PeerRole::kReadWrite};

}  // namespace nyala
