// The RPC methods of heartbeat.proto.
#pragma once

#include "protocol/heartbeat.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::HeartbeatRequest, pb::HeartbeatResponse> kHeartbeatMethod{
    {205}, PeerRole::kServer};
inline constexpr ProtobufMethod<pb::RegisterServerRequest, pb::RegisterServerResponse>
    kRegisterServerMethod{{206}, PeerRole::kServer};
inline constexpr ProtobufMethod<pb::JoinMastersRequest, pb::JoinMastersResponse> kJoinMastersMethod{
    {207}, PeerRole::kServer};
/// A one-way pb::ExecuteCommandsRequest, served by tablet servers.
inline constexpr RpcMethod kExecuteCommandsMethod{250};

}  // namespace nyala
