// The method of archive_protocol.proto, which tablet servers serve.
#pragma once

#include "io/rpc.h"
#include "protocol/archive_protocol.pb.h"

namespace nyala {

/// Requires PeerRole::kReadWrite. kNotFound or kCorruption if the server lacks the records.
inline constexpr RpcMethod kFindArchivedWriteMethod{121};

}  // namespace nyala
