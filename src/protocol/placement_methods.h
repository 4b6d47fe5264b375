// The master's methods with the messages of placement.proto.
#pragma once

#include "protocol/master_client.h"
#include "protocol/placement.pb.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::GetBalanceStatusRequest, pb::GetBalanceStatusResponse>
    kGetBalanceStatusMethod{{280}, PeerRole::kReadOnly};
inline constexpr ProtobufMethod<pb::SetBalancingRequest, pb::SetBalancingResponse>
    kSetBalancingMethod{{281}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::MoveReplicaRequest, pb::MoveReplicaResponse> kMoveReplicaMethod{
    {282}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::RepairRackRequest, pb::RepairRackResponse> kRepairRackMethod{
    {283}, PeerRole::kAdmin};

}  // namespace nyala
