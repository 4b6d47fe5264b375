// The masters' RPC methods for catalog checkpoints, which hold password verifiers.
#pragma once

#include "protocol/catalog_checkpoint.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr size_t kMaxCheckpointBytes = 32 << 20;

inline constexpr ProtobufMethod<pb::CatalogCheckpoint, pb::SaveCheckpointResponse>
    kSaveCheckpointMethod{{270}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::ReadCheckpointRequest, pb::ReadCheckpointResponse>
    kReadCheckpointMethod{{271}, PeerRole::kAdmin};
inline constexpr ProtobufMethod<pb::CheckDdlBacklogRequest, pb::CheckDdlBacklogResponse>
    kCheckDdlBacklogMethod{{272}, PeerRole::kAdmin};

}  // namespace nyala
