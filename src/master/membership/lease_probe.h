// Asks tablet servers whether a process still renews a write lease with them.
#pragma once

#include <functional>
#include <vector>

#include "server/heartbeat/contact_log.h"

namespace nyala {

/// Calls `on_result`, perhaps inside this call, with true if one of `witness_addresses` answers
/// that the server at `address` has called it within kWriteLeaseDuration.
void probe_write_lease(RpcClient& rpc_client, const Address& address,
                       const std::vector<Address>& witness_addresses,
                       std::function<void(bool is_inbound_alive)> on_result);

using ProbeResponses = std::vector<Result<pb::ContactResponse>>;

/// Sends `request` as a probe to each of `addresses`. `on_done` runs once all calls have ended, and
/// inside this call if there are none.
void send_contact_probes(RpcClient& rpc_client, pb::ContactRequest request,
                         const std::vector<Address>& addresses, Duration timeout,
                         const std::function<void(const ProbeResponses&)>& on_done);

}  // namespace nyala
