// The RPC methods of catalog_change.proto.
#pragma once

#include "protocol/catalog_change.pb.h"
#include "protocol/master_client.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::ChangeCatalogRequest, pb::ChangeCatalogResponse>
    kChangeCatalogMethod{{200}, PeerRole::kAdmin, std::chrono::seconds(2)};
inline constexpr ProtobufMethod<pb::ResolveTransactionRequest, pb::ResolveTransactionResponse>
    kResolveTransactionMethod{{222}, PeerRole::kServer};
inline constexpr ProtobufMethod<pb::WaitForDdlRequest, pb::WaitForDdlResponse> kWaitForDdlMethod{
    {223}, PeerRole::kAdmin, kChangeCatalogMethod.max_server_wait};

}  // namespace nyala
