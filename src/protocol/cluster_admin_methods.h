// The RPC methods of cluster_admin.proto.
#pragma once

#include "protocol/cluster_admin.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::GetClusterStatusRequest, pb::GetClusterStatusResponse>
    kGetClusterStatusMethod{{204}, PeerRole::kReadOnly};
inline constexpr ProtobufMethod<pb::SetServerModeRequest, pb::SetServerModeResponse>
    kSetServerModeMethod{{208}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::RemoveMasterRequest, pb::RemoveMasterResponse>
    kRemoveMasterMethod{{209}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::RecoverTabletsRequest, pb::RecoverTabletsResponse>
    kRecoverTabletsMethod{{210}, PeerRole::kAdmin};

}  // namespace nyala
