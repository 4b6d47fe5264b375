#include "io/rpc/route_selector.h"

#include <algorithm>

#include "io/backoff.h"
#include "io/rpc/rpc_frame.h"

namespace nyala {
namespace {

constexpr size_t kRelayProbeCount = 2;
/// The direct probe may answer this much later than a relayed one.
constexpr uint32_t kDirectGraceTicks = 3;
constexpr uint32_t kMaxSearchTicks = 16;
/// Every client searches for a dead server, and each probe costs a relay a TLS handshake.
/// In ticks.
constexpr Backoff<uint32_t> kSearchBackoff{2, 32};
/// A relayed route is checked, and a direct one without failures forgotten, after this many ticks.
constexpr uint32_t kRecheckTicks = 40;

}  // namespace

Address RouteSelector::get_relay(const Address& target) const {
  const auto route = routes_.find(target);
  return route == routes_.end() ? Address() : route->second.relay;
}

std::vector<Address> RouteSelector::handle_tick() {
  std::vector<Address> rerouted_targets;
  for (auto& [target, route] : routes_) {
    ++route.tick_count;
    if (route.probes.empty()) {
      if (route.has_failure ? route.tick_count >= route.backoff_tick_count
                            : !route.relay.empty() && route.tick_count >= kRecheckTicks) {
        start_search(target, route);
      }
    } else if (const std::optional<Address> relay = evaluate_search(route)) {
      route.probes.clear();
      route.tick_count = 0;
      route.backoff_tick_count = kSearchBackoff.get_next_delay(route.backoff_tick_count + 1);
      if (*relay == std::exchange(route.relay, *relay)) continue;
      route.has_failure = false;
      route.backoff_tick_count = 0;
      rerouted_targets.push_back(target);
    }
  }
  std::erase_if(routes_, [](const auto& entry) {
    const Route& route = entry.second;
    return route.relay.empty() && route.probes.empty() && route.tick_count >= kRecheckTicks;
  });
  return rerouted_targets;
}

void RouteSelector::start_search(const Address& target, Route& route) {
  route.has_failure = false;
  route.tick_count = 0;
  std::vector<Address> candidates = find_relays_(target);
  std::erase_if(candidates, [&](const Address& candidate) {
    return candidate == target || candidate == route.relay || is_relayed(candidate);
  });
  if (candidates.empty() && route.relay.empty()) return;
  start_probe(target, route, {});
  if (!route.relay.empty()) start_probe(target, route, route.relay);
  for (size_t count = 0; count < candidates.size() && route.probes.size() <= kRelayProbeCount;
       ++count) {
    start_probe(target, route, candidates[route.next_relay_index++ % candidates.size()]);
  }
}

void RouteSelector::start_probe(const Address& target, Route& route, const Address& relay) {
  Probe& probe = route.probes.emplace_back(relay);
  probe.connection =
      open_routed_connection(network_, target, relay,
                             {.on_frame =
                                  [&probe, &route](const SharedBytes&) {
                                    probe.answer_tick = route.tick_count;
                                    probe.connection.reset();
                                  },
                              .on_close = [&probe](const Error&) { probe.connection.reset(); }});
  send_rpc_frame(*probe.connection, {FrameKind::kPing}, {});
}

std::optional<Address> RouteSelector::evaluate_search(const Route& route) {
  if (route.probes.front().answer_tick) return Address();
  const bool has_ended = route.tick_count >= kMaxSearchTicks ||
                         std::ranges::none_of(route.probes, [](const Probe& probe) {
                           return probe.connection != nullptr;
                         });
  // The current relay precedes the others, and so is kept if it has answered.
  const auto answered = std::ranges::find_if(
      route.probes, [](const Probe& probe) { return probe.answer_tick.has_value(); });
  if (answered == route.probes.end()) return has_ended ? std::optional(Address()) : std::nullopt;
  if (route.tick_count >= answered->answer_tick.value_or(0) + kDirectGraceTicks || has_ended) {
    return answered->relay;
  }
  return std::nullopt;
}

}  // namespace nyala
