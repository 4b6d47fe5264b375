// The methods of timestamp.proto, and the unit in which timestamps are issued.
#pragma once

#include "io/rpc.h"
#include "protocol/timestamp.pb.h"

namespace nyala {

/// Each takes a pb::TimestampRequest. The first two return a pb::TimestampVote.
inline constexpr RpcMethod kServerVoteMethod{130};  ///< Requires PeerRole::kServer.
/// Requires PeerRole::kReadOnly, and so rejects a min_timestamp that is far in the future.
inline constexpr RpcMethod kClientVoteMethod{131};
/// The same, but any tablet server answers, with a pb::FetchedTimestamp.
inline constexpr RpcMethod kProxyFetchMethod{132};

/// A tick is one microsecond. A fetch returns the first timestamp of a tick, and issues all of it.
inline constexpr uint64_t kTimestampsPerTick = uint64_t{1} << kLogicalBits;

constexpr Timestamp round_down_to_tick(Timestamp timestamp) {
  return timestamp - timestamp.value % kTimestampsPerTick;
}

constexpr Timestamp round_up_to_tick(Timestamp timestamp) {
  return round_down_to_tick(timestamp + (kTimestampsPerTick - 1));
}

/// Returns what a response to `request` says of `fence`.
inline pb::LoggedFence select_fence_fields(const pb::LoggedFence& fence,
                                           const pb::TimestampRequest& request) {
  if (request.has_known_fence_epoch() && fence.epoch() > request.known_fence_epoch()) return fence;
  pb::LoggedFence selected;
  selected.set_epoch(fence.epoch());
  return selected;
}

}  // namespace nyala
