#include "sim/simulated_network.h"

#include <deque>

namespace nyala::sim {
namespace {

constexpr Duration kConnectTimeout = std::chrono::seconds(10);
constexpr Duration kConnectRetryDelay = std::chrono::milliseconds(200);
/// These two are for SimulationOptions::has_retransmission_backoff.
constexpr Duration kInitialConnectBackoff = std::chrono::seconds(1);
constexpr Duration kInitialRetransmissionBackoff = std::chrono::milliseconds(200);

std::string get_host_name(const Address& address) { return address.substr(0, address.rfind(':')); }

}  // namespace

struct NetworkFabric::Endpoint {
  struct Packet {
    MonotonicTime arrival_time;
    std::optional<SharedBytes> frame;
  };

  uint64_t id = 0;
  std::string host_name;
  std::string peer_host_name;
  Address peer_address;
  std::shared_ptr<EventOwner> process;
  ConnectionCallbacks callbacks;
  EndpointPointer peer;  ///< Set from establishment until this end closes.
  bool is_closed = false;
  bool is_rejected = false;
  std::vector<SharedBytes> early_frames;  ///< Sent before establishment.
  std::deque<Packet> input;
  size_t input_bytes = 0;
  bool is_delivering = false;
};

class NetworkFabric::SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(NetworkFabric& fabric, EndpointPointer endpoint)
      : fabric_(fabric), endpoint_(std::move(endpoint)) {}
  ~SimulatedConnection() override {
    if (!endpoint_->process->is_alive) return;
    if (const EndpointPointer peer = fabric_.close_endpoint(endpoint_))
      fabric_.transmit_packet(peer, {});
  }

  void send_frame(std::string_view header, std::string_view body) override {
    if (endpoint_->is_closed || !endpoint_->process->is_alive) return;
    SharedBytes frame(std::string(header).append(body));
    fabric_.scheduler_.record_trace(frame.get_view());
    ++endpoint_->process->usage.sent_frame_count;
    endpoint_->process->usage.sent_bytes += frame.get_size();
    if (endpoint_->peer) return fabric_.transmit_packet(endpoint_->peer, std::move(frame));
    endpoint_->early_frames.push_back(std::move(frame));
  }

  size_t get_queued_bytes() const override {
    // Like a kernel, the link accepts some bytes at once.
    constexpr size_t kSocketBufferBytes = 256 << 10;
    size_t size = endpoint_->peer ? std::max(endpoint_->peer->input_bytes, kSocketBufferBytes) -
                                        kSocketBufferBytes
                                  : 0;
    for (const SharedBytes& frame : endpoint_->early_frames) size += frame.get_size();
    return size;
  }

  PeerRole get_peer_role() const override { return PeerRole::kServer; }
  bool is_rejected() const override { return endpoint_->is_rejected; }

 private:
  NetworkFabric& fabric_;
  const EndpointPointer endpoint_;
};

class NetworkFabric::SimulatedListener final : public Listener {
 public:
  SimulatedListener(NetworkFabric& fabric, Address address)
      : fabric_(fabric), address_(std::move(address)) {}
  ~SimulatedListener() override { fabric_.listeners_.erase(address_); }

 private:
  NetworkFabric& fabric_;
  const Address address_;
};

class NetworkFabric::SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(NetworkFabric& fabric, std::string host_name)
      : fabric_(fabric), host_name_(std::move(host_name)) {}

  std::unique_ptr<Connection> open_connection(const Address& address,
                                              ConnectionCallbacks callbacks) override {
    const EndpointPointer client = fabric_.create_endpoint(host_name_, address);
    client->callbacks = std::move(callbacks);
    Scheduler& scheduler = fabric_.scheduler_;
    scheduler.schedule_event(
        client->process, scheduler.draw_delay(scheduler.get_options().max_network_delay),
        [&fabric = fabric_, client, deadline = scheduler.get_time() + kConnectTimeout] {
          fabric.attempt_connect(client, deadline);
        });
    return std::make_unique<SimulatedConnection>(fabric_, client);
  }

  Result<std::unique_ptr<Listener>> open_listener(const Address& address,
                                                  AcceptCallback on_accept) override {
    if (get_host_name(address) != host_name_ ||
        !fabric_.listeners_.emplace(address, std::move(on_accept)).second) {
      return make_error(ErrorCode::kUnavailable, "cannot listen on {}: host={}", address,
                        host_name_);
    }
    return std::make_unique<SimulatedListener>(fabric_, address);
  }

 private:
  NetworkFabric& fabric_;
  const std::string host_name_;
};

std::unique_ptr<Network> NetworkFabric::attach_process(const std::string& host_name,
                                                       std::shared_ptr<EventOwner> process) {
  Host& host = hosts_[host_name];
  host.process = std::move(process);
  host.is_powered_off = false;
  for (const EndpointPointer& peer : std::exchange(host.orphaned_peers, {}))
    transmit_packet(peer, {});
  return std::make_unique<SimulatedNetwork>(*this, host_name);
}

void NetworkFabric::detach_process(const std::string& host_name, bool is_power_loss) {
  Host& host = hosts_[host_name];
  host.is_powered_off = host.is_powered_off || is_power_loss;
  for (const auto& [id, endpoint] : std::exchange(host.endpoints, {})) {
    const EndpointPointer peer = close_endpoint(endpoint);
    if (peer) is_power_loss ? host.orphaned_peers.push_back(peer) : transmit_packet(peer, {});
  }
}

void NetworkFabric::set_link_blocked(const std::string& source, const std::string& target,
                                     bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(source, target);
  } else if (blocked_links_.erase({source, target}) != 0) {
    resume_deliveries();
  }
}

void NetworkFabric::unblock_links() {
  blocked_links_.clear();
  rejecting_links_.clear();
  resume_deliveries();
}

void NetworkFabric::reset_connections(const std::string& host_name) {
  for (const auto& [id, endpoint] : hosts_[host_name].endpoints) {
    if (!endpoint->peer) continue;
    for (const EndpointPointer& receiver : {endpoint, endpoint->peer}) {
      receiver->input.clear();
      receiver->input_bytes = 0;
      transmit_packet(receiver, {});
    }
  }
}

NetworkFabric::EndpointPointer NetworkFabric::create_endpoint(const std::string& host_name,
                                                              const Address& peer_address) {
  Host& host = hosts_[host_name];
  auto endpoint = std::make_shared<Endpoint>(
      ++last_endpoint_id_, host_name, get_host_name(peer_address), peer_address, host.process);
  host.endpoints.emplace(endpoint->id, endpoint);
  return endpoint;
}

void NetworkFabric::attempt_connect(const EndpointPointer& client, MonotonicTime deadline) {
  if (client->is_closed) return;
  const Host& target = hosts_[client->peer_host_name];
  const bool is_paused = target.process && target.process->is_alive && target.process->is_paused;
  const bool is_unresponsive = target.is_powered_off || is_paused ||
                               is_link_blocked(client->host_name, client->peer_host_name) ||
                               is_link_blocked(client->peer_host_name, client->host_name);
  if (is_unresponsive && scheduler_.get_time() < deadline) {
    const Duration remaining = deadline - scheduler_.get_time();
    const Duration delay =
        scheduler_.get_options().has_retransmission_backoff
            ? std::min(kConnectTimeout - remaining + kInitialConnectBackoff, remaining)
            : scheduler_.draw_delay(kConnectRetryDelay);
    scheduler_.schedule_event(client->process, delay,
                              [this, client, deadline] { attempt_connect(client, deadline); });
  } else if (is_unresponsive || !listeners_.contains(client->peer_address) ||
             !target.process->is_alive ||
             rejecting_links_.contains({client->host_name, client->peer_host_name})) {
    client->is_rejected = !is_unresponsive;
    close_endpoint(client);
    client->callbacks.on_close(
        {ErrorCode::kUnavailable, "cannot connect to " + client->peer_address});
  } else {
    accept_connection(client, create_endpoint(client->peer_host_name, client->host_name + ":0"));
  }
}

void NetworkFabric::accept_connection(const EndpointPointer& client,
                                      const EndpointPointer& server) {
  client->peer = server;
  server->peer = client;
  server->callbacks =
      listeners_.at(client->peer_address)(std::make_unique<SimulatedConnection>(*this, server));
  for (SharedBytes& frame : std::exchange(client->early_frames, {}))
    transmit_packet(server, std::move(frame));
}

void NetworkFabric::transmit_packet(const EndpointPointer& receiver,
                                    std::optional<SharedBytes> frame) {
  if (receiver->is_closed) return;
  const size_t size_bytes = frame ? frame->get_size() : 0;
  receiver->input_bytes += size_bytes;
  const MonotonicTime now = scheduler_.get_time();
  Host& sender = hosts_[receiver->peer_host_name];
  Duration delay =
      scheduler_.draw_delay(scheduler_.get_options().max_network_delay) +
      std::max(sender.send_queue.reserve_bytes(size_bytes, now),
               hosts_[receiver->host_name].receive_queue.reserve_bytes(size_bytes, now));
  if (sender.send_delay_probability > 0 &&
      scheduler_.get_random().draw_bool(sender.send_delay_probability)) {
    delay += sender.send_delay;
  }
  receiver->input.push_back({now + delay, std::move(frame)});
  schedule_delivery(receiver);
}

void NetworkFabric::set_send_delay(const std::string& host_name, Duration delay,
                                   double probability) {
  hosts_[host_name].send_delay = delay;
  hosts_[host_name].send_delay_probability = probability;
}

void NetworkFabric::set_bandwidth(const std::string& host_name, double bytes_per_second) {
  hosts_[host_name].send_queue = hosts_[host_name].receive_queue = {bytes_per_second};
}

Duration NetworkFabric::LinkQueue::reserve_bytes(size_t size_bytes, MonotonicTime now) {
  if (bytes_per_second == 0) return {};
  const std::chrono::duration<double> time(static_cast<double>(size_bytes) / bytes_per_second);
  idle_time = std::max(idle_time, now) + std::chrono::duration_cast<Duration>(time);
  return idle_time - now;
}

void NetworkFabric::schedule_delivery(const EndpointPointer& receiver) {
  if (receiver->is_delivering || receiver->input.empty()) return;
  receiver->is_delivering = true;
  scheduler_.schedule_event(receiver->process,
                            receiver->input.front().arrival_time - scheduler_.get_time(),
                            [this, receiver] { deliver_packet(receiver); });
}

void NetworkFabric::deliver_packet(const EndpointPointer& receiver) {
  if (receiver->is_closed) return;
  if (is_link_blocked(receiver->peer_host_name, receiver->host_name))
    return blocked_receivers_.push_back(receiver);
  std::optional<SharedBytes> frame = std::move(receiver->input.front().frame);
  receiver->input.pop_front();
  receiver->is_delivering = false;
  if (frame) {
    receiver->input_bytes -= frame->get_size();
    receiver->process->usage.received_bytes += frame->get_size();
    schedule_delivery(receiver);
    receiver->callbacks.on_frame(*std::move(frame));
  } else {
    close_endpoint(receiver);
    receiver->callbacks.on_close(
        {ErrorCode::kConnectionLost, "lost the connection to " + receiver->peer_address});
  }
}

NetworkFabric::EndpointPointer NetworkFabric::close_endpoint(const EndpointPointer& endpoint) {
  endpoint->is_closed = true;
  endpoint->input.clear();
  hosts_[endpoint->host_name].endpoints.erase(endpoint->id);
  return std::exchange(endpoint->peer, nullptr);
}

void NetworkFabric::resume_deliveries() {
  for (const EndpointPointer& receiver : std::exchange(blocked_receivers_, {})) {
    receiver->is_delivering = false;
    if (scheduler_.get_options().has_retransmission_backoff && !receiver->input.empty()) {
      MonotonicTime& time = receiver->input.front().arrival_time;
      for (Duration delay = kInitialRetransmissionBackoff; time < scheduler_.get_time(); delay *= 2)
        time += delay;
    }
    schedule_delivery(receiver);
  }
}

bool NetworkFabric::is_link_blocked(const std::string& source, const std::string& target) const {
  return !blocked_links_.empty() && blocked_links_.contains({source, target});
}

}  // namespace nyala::sim
