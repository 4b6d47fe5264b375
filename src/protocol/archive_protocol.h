// The methods of archive_protocol.proto, which tablet servers serve.
#pragma once

#include "io/rpc.h"
#include "protocol/archive_protocol.pb.h"

namespace nyala {

/// Requires PeerRole::kReadWrite. kNotFound or kCorruption if the server lacks the records.
inline constexpr RpcMethod kFindArchivedWriteMethod{121};
/// These require PeerRole::kServer. A copy also succeeds if every source has lost the archive.
inline constexpr RpcMethod kCopyArchiveMethod{122};
inline constexpr RpcMethod kReadArchiveMethod{123};

/// False if the server that has reported `error` may have the records nevertheless.
inline bool is_archive_lost(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorruption;
}

}  // namespace nyala
