// Tests whether other servers reach a server that this process cannot connect to.
#pragma once

#include <vector>

#include "io/environment.h"

namespace nyala {

enum class ProbeResult : uint8_t {
  kAnswered,
  /// No process listens at the address, or a firewall rejects the connection.
  kRejected,
  /// It may be paused or cut off.
  kUnresponsive,
};

/// Pings `target` through each of `relays`, and runs the event loop for at most `timeout`. Returns
/// kRejected if every relay that answers a ping itself has closed the connection to `target`.
ProbeResult probe_through_relays(Environment& environment, const Address& target,
                                 const std::vector<Address>& relays, Duration timeout);

}  // namespace nyala
