// The part of the DDL log that needs no admin credentials.
#pragma once

#include "protocol/master_client.h"

namespace nyala {

/// Like kReadDdlLogMethod, but it reads only after_position, and no entry has a sql_payload.
inline constexpr ProtobufMethod<pb::ReadDdlLogRequest, pb::ReadDdlLogResponse>
    kReadTableChangesMethod{{261}, PeerRole::kReadOnly};

}  // namespace nyala
