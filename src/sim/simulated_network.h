// TCP-like connections between simulated hosts. Internal to src/sim.
#pragma once

#include <map>
#include <set>

#include "sim/scheduler.h"

namespace nyala::sim {

/// The state shared by all hosts.
class NetworkFabric {
 public:
  explicit NetworkFabric(Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Returns the Network of a process that starts on `host_name`.
  std::unique_ptr<Network> attach_process(const std::string& host_name,
                                          std::shared_ptr<EventOwner> process);
  /// Closes the host's connections. After a power loss, peers learn of it at the next
  /// attach_process.
  void detach_process(const std::string& host_name, bool is_power_loss);

  void set_link_blocked(const std::string& source, const std::string& target, bool is_blocked);
  void reject_connections(const std::string& first, const std::string& second) {
    rejecting_links_.insert({{first, second}, {second, first}});
  }
  void unblock_links();
  void set_send_delay(const std::string& host_name, Duration delay, double probability);
  void set_bandwidth(const std::string& host_name, double bytes_per_second);
  void reset_connections(const std::string& host_name);
  size_t count_connections(const std::string& host_name) const {
    return hosts_.at(host_name).endpoints.size();
  }

 private:
  struct Endpoint;
  class SimulatedConnection;
  class SimulatedListener;
  class SimulatedNetwork;
  using EndpointPointer = std::shared_ptr<Endpoint>;

  struct LinkQueue {
    /// Returns the time until the last of `size_bytes` has passed.
    Duration reserve_bytes(size_t size_bytes, MonotonicTime now);

    double bytes_per_second = 0;
    MonotonicTime idle_time;
  };

  struct Host {
    std::shared_ptr<EventOwner> process;
    bool is_powered_off = false;
    Duration send_delay{};
    double send_delay_probability = 0;
    LinkQueue send_queue;
    LinkQueue receive_queue;
    std::map<uint64_t, EndpointPointer> endpoints;
    /// The peers of connections that a power loss ended silently.
    std::vector<EndpointPointer> orphaned_peers;
  };

  EndpointPointer create_endpoint(const std::string& host_name, const Address& peer_address);
  void attempt_connect(const EndpointPointer& client, MonotonicTime deadline);
  void accept_connection(const EndpointPointer& client, const EndpointPointer& server);
  /// Queues a frame for `receiver`, or the end of its input.
  void transmit_packet(const EndpointPointer& receiver, std::optional<SharedBytes> frame);
  void schedule_delivery(const EndpointPointer& receiver);
  void deliver_packet(const EndpointPointer& receiver);
  /// Returns the peer, which has not been told.
  EndpointPointer close_endpoint(const EndpointPointer& endpoint);
  void resume_deliveries();
  bool is_link_blocked(const std::string& source, const std::string& target) const;

  Scheduler& scheduler_;
  std::map<std::string, Host> hosts_;
  std::map<Address, Network::AcceptCallback> listeners_;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::set<std::pair<std::string, std::string>> rejecting_links_;
  std::vector<EndpointPointer> blocked_receivers_;
  uint64_t last_endpoint_id_ = 0;
};

}  // namespace nyala::sim
