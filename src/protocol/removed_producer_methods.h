// The RPC methods of removed_producer.proto.
#pragma once

#include "protocol/master_client.h"
#include "protocol/removed_producer.pb.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::SaveRemovedProducersRequest, pb::SaveRemovedProducersResponse>
    kSaveRemovedProducersMethod{{230}, PeerRole::kServer};
inline constexpr ProtobufMethod<pb::GetRemovedProducerRequest, pb::GetRemovedProducerResponse>
    kGetRemovedProducerMethod{{231}, PeerRole::kReadOnly};

}  // namespace nyala
