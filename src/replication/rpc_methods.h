// The RPC methods between replica hosts.
#pragma once

#include "io/rpc.h"

namespace nyala {

inline constexpr RpcMethod kPeerFrameMethod{1};
inline constexpr RpcMethod kBeginCopyMethod{2};
inline constexpr RpcMethod kFetchChunkMethod{3};
inline constexpr RpcMethod kEndCopyMethod{4};

inline constexpr Duration kCopyCallTimeout = std::chrono::seconds(10);
inline constexpr uint32_t kMaxCopySessionCount = 32;
/// The largest range whose hash can be requested.
inline constexpr uint64_t kMaxHashedBytes = 2 << 20;
/// A hashed range costs a disk read but no transfer, so this fraction of it counts as copy traffic.
inline constexpr uint64_t kHashedBytesPerSentByte = 8;

}  // namespace nyala
