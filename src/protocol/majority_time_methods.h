// The RPC method of majority_time.proto.
#pragma once

#include "common/feature.h"
#include "protocol/majority_time.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr Feature kRetentionFeature{.version = 7, .name = "automatic ranges and retention"};

inline constexpr ProtobufMethod<pb::GetMajorityTimeRequest, pb::GetMajorityTimeResponse>
    kGetMajorityTimeMethod{{263}, PeerRole::kReadOnly};

}  // namespace nyala
