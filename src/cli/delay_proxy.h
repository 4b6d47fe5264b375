// Adds a network delay to loopback connections, without privileges or kernel modules.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <utility>

#include "common/result.h"

namespace nyala {

/// The port that the proxy listens on, and the port to which it forwards.
using ProxyRoute = std::pair<uint16_t, uint16_t>;

/// Forwards the connections of each route on a thread of its own, and delays the bytes of each
/// direction by half of `round_trip`. A connection whose target does not listen is accepted and
/// closed. Returns only if it cannot listen.
Result<void> run_delay_proxy(std::span<const ProxyRoute> routes,
                             std::chrono::nanoseconds round_trip);

}  // namespace nyala
