// The RPC methods between replica hosts.
#pragma once

#include "io/rpc.h"

namespace nyala {

inline constexpr RpcMethod kPeerFrameMethod{1};
inline constexpr RpcMethod kBeginCopyMethod{2};
inline constexpr RpcMethod kFetchChunkMethod{3};
inline constexpr RpcMethod kEndCopyMethod{4};

}  // namespace nyala
