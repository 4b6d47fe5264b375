// Both ends of `nyala trust-disk`.
#pragma once

#include "protocol/master_client.h"
#include "server/server.pb.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::TrustDiskRequest, pb::TrustDiskResponse> kTrustDiskMethod{
    {252}, PeerRole::kAdmin};

/// Replaces any earlier handler. `handle_request` gets pb::TrustDiskRequest::accepts_data_loss.
void register_trust_handler(RpcServer& rpc_server,
                            std::function<pb::TrustDiskResponse(bool)> handle_request);

/// Calls the master or tablet server at `address`, through one of `relay_addresses` if the direct
/// link is broken. Runs the event loop until the response.
Result<pb::TrustDiskResponse> run_trust_request(Environment& environment, const Address& address,
                                                const std::vector<Address>& relay_addresses,
                                                bool accepts_data_loss);

}  // namespace nyala
