// The RPC methods of sequence.proto.
#pragma once

#include "protocol/master_client.h"
#include "protocol/sequence.pb.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::UpdateSequenceRequest, pb::UpdateSequenceResponse>
    kUpdateSequenceMethod{{220}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::ReadSequencesRequest, pb::ReadSequencesResponse>
    kReadSequencesMethod{{221}, PeerRole::kReadOnly};

}  // namespace nyala
