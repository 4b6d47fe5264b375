// The call with which a client asks a follower to replace a silent leader.
// docs/internals/replication.md#takeovers describes the protocol.
#pragma once

#include <vector>

#include "common/feature.h"
#include "io/rpc.h"

namespace nyala {

inline constexpr Feature kTakeoverFeature{.version = 7, .name = "takeovers"};

/// Requires PeerRole::kReadOnly, because the followers decide by their own links.
inline constexpr RpcMethod kTakeoverMethod{6};

/// The server responds once each tablet has another leader, or `leader_address` has answered, or
/// the attempt has expired. A request above 1 MiB gives kLimitExceeded.
struct TakeoverRequest {
  std::string encode_request() const;
  /// Error: kCorruption.
  static Result<TakeoverRequest> decode_request(std::string_view bytes);

  Address leader_address;
  std::vector<TabletId> tablet_ids;
};

struct TakeoverResponse {
  std::string encode_response() const;
  /// Error: kCorruption.
  static Result<TakeoverResponse> decode_response(std::string_view bytes);

  /// One per tablet, in request order. Empty unless the server knows another leader, or the
  /// candidate of an election that has just begun.
  std::vector<Address> leader_addresses;
};

}  // namespace nyala
