// The RPC methods of master_discovery.proto.
#pragma once

#include "protocol/master_client.h"
#include "protocol/master_discovery.pb.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::ListMastersRequest, pb::ListMastersResponse> kListMastersMethod{
    {211}, PeerRole::kReadOnly};
/// Served by tablet servers, which respond with a pb::ListMastersResponse.
inline constexpr RpcMethod kListKnownMastersMethod{249};

}  // namespace nyala
