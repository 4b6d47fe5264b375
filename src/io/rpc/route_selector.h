// Chooses between the direct link to a server and a relay. Internal to src/io.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "io/rpc.h"

namespace nyala {

/// After a failure, a *search* pings the server on new connections: a direct one, and two through
/// relays. The direct route wins whenever it answers in time, so a slow or paused server, or a
/// connection that is busy with a large frame, changes no route. A relayed server is searched for
/// periodically, to return to the direct link. See journal/design/broken-links.md.
///
/// Thread ownership: the event loop.
class RouteSelector {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(125);

  RouteSelector(Network& network, RelayFinder find_relays)
      : network_(network), find_relays_(std::move(find_relays)) {}

  /// Returns the empty string for the direct route.
  Address get_relay(const Address& target) const;
  bool is_relayed(const Address& target) const { return !get_relay(target).empty(); }

  /// Reports that the connection to `target` has ended or is unresponsive.
  void report_failure(const Address& target) { routes_[target].has_failure = true; }
  /// Returns the targets whose route has changed.
  std::vector<Address> handle_tick();
  bool needs_ticks() const { return !routes_.empty(); }

 private:
  struct Probe {
    /// Empty for the direct route.
    Address relay;
    /// Null once the probe has ended.
    std::unique_ptr<Connection> connection;
    /// The value of Route::tick_count when the server answered.
    std::optional<uint32_t> answer_tick;
  };

  struct Route {
    Address relay;
    /// Since the start of the last search.
    bool has_failure = false;
    /// The running search. The first probe is the direct one.
    std::list<Probe> probes;
    /// Since a search last started or ended.
    uint32_t tick_count = 0;
    /// The least tick_count at which the next search starts.
    uint32_t backoff_tick_count = 0;
    size_t next_relay_index = 0;
  };

  void start_search(const Address& target, Route& route);
  void start_probe(const Address& target, Route& route, const Address& relay);
  /// Returns the relay to use, once the search has ended.
  static std::optional<Address> evaluate_search(const Route& route);

  Network& network_;
  const RelayFinder find_relays_;
  /// The targets that are relayed or have failed recently.
  std::map<Address, Route> routes_;
};

}  // namespace nyala
