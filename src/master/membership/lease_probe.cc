#include "master/membership/lease_probe.h"

#include <algorithm>

namespace nyala {
namespace {

/// Well below the timeout of a tablet server's registration.
constexpr Duration kLeaseProbeTimeout = std::chrono::milliseconds(500);

}  // namespace

void probe_write_lease(RpcClient& rpc_client, const Address& address,
                       const std::vector<Address>& witness_addresses,
                       std::function<void(bool)> on_result) {
  pb::ContactRequest request;
  request.add_suspected_addresses(address);
  send_contact_probes(rpc_client, request, witness_addresses, kLeaseProbeTimeout,
                      [on_result = std::move(on_result)](const ProbeResponses& responses) {
                        on_result(std::ranges::any_of(responses, [](const auto& response) {
                          return response && !response->abstains() &&
                                 response->unresponsive_addresses().empty();
                        }));
                      });
}

void send_contact_probes(RpcClient& rpc_client, pb::ContactRequest request,
                         const std::vector<Address>& addresses, Duration timeout,
                         const std::function<void(const ProbeResponses&)>& on_done) {
  if (addresses.empty()) return on_done({});
  request.set_is_probe(true);
  const auto responses = std::make_shared<ProbeResponses>();
  for (const Address& address : addresses) {
    auto on_response = [=, &rpc_client,
                        call_count = addresses.size()](const Result<SharedBytes>& bytes) {
      // TCP backs off for minutes, so a connection across a partition is replaced.
      if (!bytes && bytes.error().code == ErrorCode::kTimedOut) {
        rpc_client.close_connection(address);
      }
      responses->push_back(bytes.and_then([](const SharedBytes& body) {
        return parse_message<pb::ContactResponse>(body.get_view());
      }));
      if (responses->size() == call_count) on_done(*responses);
    };
    rpc_client.send_call(address, kRecordContactMethod, request.SerializeAsString(), timeout,
                         std::move(on_response));
  }
}

}  // namespace nyala
