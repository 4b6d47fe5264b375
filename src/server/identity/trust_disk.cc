#include "server/identity/trust_disk.h"

namespace nyala {
namespace {

constexpr Duration kAttemptTimeout = std::chrono::milliseconds(1500);
/// The attempt that finds a relay fails.
constexpr int kMaxAttemptCount = 3;

}  // namespace

void register_trust_handler(RpcServer& rpc_server,
                            std::function<pb::TrustDiskResponse(bool)> handle_request) {
  rpc_server.register_handler(
      kTrustDiskMethod.id, kTrustDiskMethod.required_role,
      [handle_request = std::move(handle_request)](SharedBytes bytes, RpcResponder responder) {
        const auto request = parse_message<pb::TrustDiskRequest>(bytes.get_view());
        if (!request) return responder.send_error(request.error());
        responder.send_response(handle_request(request->accepts_data_loss()).SerializeAsString());
      });
}

Result<pb::TrustDiskResponse> run_trust_request(Environment& environment, const Address& address,
                                                const std::vector<Address>& relay_addresses,
                                                bool accepts_data_loss) {
  pb::TrustDiskRequest request;
  request.set_accepts_data_loss(accepts_data_loss);
  RpcClient rpc_client(environment);
  rpc_client.enable_relays([&](const Address&) { return relay_addresses; });
  for (int attempt_count = 1;; ++attempt_count) {
    std::optional<Result<SharedBytes>> response;
    rpc_client.send_call(address, kTrustDiskMethod.id, request.SerializeAsString(), kAttemptTimeout,
                         [&](Result<SharedBytes> bytes) { response = std::move(bytes); });
    while (!response) {
      environment.get_loop().run_until([&] { return response.has_value(); }, kAttemptTimeout);
    }
    if (*response) return parse_message<pb::TrustDiskResponse>((*response)->get_view());
    if (attempt_count == kMaxAttemptCount) return std::unexpected(response->error());
  }
}

}  // namespace nyala
