#include "io/rpc/relay_probe.h"

#include <algorithm>
#include <list>
#include <ranges>

#include "io/rpc/rpc_frame.h"

namespace nyala {
namespace {

class Ping {
 public:
  /// `relay` is empty for the direct route.
  Ping(Network& network, const Address& target, const Address& relay)
      : connection_(open_routed_connection(
            network, target, relay,
            {.on_frame = [this](const SharedBytes&) { finish_ping(ProbeResult::kAnswered); },
             .on_close = [this](const Error&) { finish_ping(ProbeResult::kRejected); }})) {
    send_rpc_frame(*connection_, {FrameKind::kPing}, {});
  }

  ProbeResult get_result() const { return result_; }

 private:
  void finish_ping(ProbeResult result) {
    result_ = result;
    connection_.reset();
  }

  ProbeResult result_ = ProbeResult::kUnresponsive;
  std::unique_ptr<Connection> connection_;
};

}  // namespace

ProbeResult probe_through_relays(Environment& environment, const Address& target,
                                 const std::vector<Address>& relays, Duration timeout) {
  using enum ProbeResult;
  std::list<Ping> relay_pings;
  std::list<Ping> target_pings;
  for (const Address& relay : relays) {
    relay_pings.emplace_back(environment.get_network(), relay, Address());
    target_pings.emplace_back(environment.get_network(), target, relay);
  }
  const auto has_result = [&](ProbeResult result) {
    return std::ranges::contains(target_pings, result, &Ping::get_result);
  };
  environment.get_loop().run_until(
      [&] { return has_result(kAnswered) || !has_result(kUnresponsive); }, timeout);
  if (has_result(kAnswered)) return kAnswered;
  for (const auto& [relay_ping, target_ping] : std::views::zip(relay_pings, target_pings)) {
    if (relay_ping.get_result() == kAnswered && target_ping.get_result() == kUnresponsive)
      return kUnresponsive;
  }
  return kRejected;
}

}  // namespace nyala
