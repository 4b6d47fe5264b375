// create_multiplexed_environment of io/multiplexer.h.
#include <absl/container/btree_map.h>

#include <array>

#include "io/lifetime.h"
#include "io/multiplexer.h"
#include "io/rpc/multiplexer_frame.h"

namespace nyala {
namespace {

enum Lane : uint8_t { kCallLane, kBulkLane, kLaneCount };

class Channel;

/// Has one connection, the link, to the multiplexer of each lane.
class MultiplexedNetwork final : public Network {
 public:
  MultiplexedNetwork(Environment& environment, MultiplexerRoutes routes)
      : environment_(environment), routes_(std::move(routes)) {}

  std::unique_ptr<Connection> open_connection(const Address& address,
                                              ConnectionCallbacks callbacks) override;
  Result<std::unique_ptr<Listener>> open_listener(const Address& address, AcceptCallback) override {
    return make_error(ErrorCode::kUnsupported, "a multiplexed network cannot listen on {}",
                      address);
  }

 private:
  friend class Channel;

  Connection& get_link(Lane lane);
  void handle_event(Lane lane, SharedBytes frame);
  void handle_link_failure(Lane lane, const Error& error);

  Environment& environment_;
  const MultiplexerRoutes routes_;
  std::array<std::unique_ptr<Connection>, kLaneCount> links_;
  absl::btree_map<uint64_t, Channel*> channels_;
  uint64_t last_channel_id_ = 0;
};

/// Is opened on a lane with its first call there.
class Channel final : public Connection {
 public:
  Channel(MultiplexedNetwork& network, Address address, ConnectionCallbacks callbacks)
      : network_(network),
        id_(++network.last_channel_id_),
        address_(std::move(address)),
        callbacks_(std::make_shared<ConnectionCallbacks>(std::move(callbacks))) {
    network_.channels_[id_] = this;
  }
  ~Channel() override { close_channel(); }

  void send_frame(std::string_view header_bytes, std::string_view body) override {
    if (is_closed_) return;
    const auto header = ByteReader(header_bytes).read_fixed<FrameHeader>();
    if (header.kind == FrameKind::kRequest && header.call_id != 0) {
      const bool is_bulk = network_.routes_.is_bulk_method({header.method});
      send_channel_frame(open_lane(is_bulk ? kBulkLane : kCallLane), id_, header, body);
    } else if (header.kind == FrameKind::kCancel) {
      for (const Lane lane : {kCallLane, kBulkLane}) {
        if (is_open_[lane]) send_channel_frame(*network_.links_[lane], id_, header, body);
      }
    } else if (header.kind == FrameKind::kPing) {
      // The multiplexer chooses relays for all callers, so their own direct routes must look good.
      network_.environment_.get_loop().post_task(lifetime_.guard_callback([this] {
        std::string pong;
        ByteWriter(pong).write_fixed(FrameHeader{FrameKind::kPong});
        if (!is_closed_) deliver_frame(SharedBytes(std::move(pong)));
      }));
    }
  }
  size_t get_queued_bytes() const override {
    return is_open_[kCallLane] ? network_.links_[kCallLane]->get_queued_bytes() : 0;
  }
  PeerRole get_peer_role() const override { return PeerRole::kServer; }
  bool is_rejected() const override { return false; }

  /// These two may destroy the channel.
  void deliver_frame(SharedBytes frame) const {
    std::shared_ptr(callbacks_)->on_frame(std::move(frame));
  }
  void fail_channel(Lane lane, Error error) {
    // The calls on the other lane may have had an effect.
    if (lane == kBulkLane && is_open_[kCallLane]) error.code = ErrorCode::kConnectionLost;
    close_channel();
    std::shared_ptr(callbacks_)->on_close(error);
  }

  /// Returns true if the channel was open on `lane`.
  bool detach_lane(Lane lane) { return std::exchange(is_open_[lane], false); }

 private:
  Connection& open_lane(Lane lane) {
    Connection& link = network_.get_link(lane);
    if (!std::exchange(is_open_[lane], true)) {
      send_channel_event(link, {ChannelEvent::kOpen, id_}, address_);
    }
    return link;
  }

  void close_channel() {
    is_closed_ = true;
    network_.channels_.erase(id_);
    for (const Lane lane : {kCallLane, kBulkLane}) {
      if (detach_lane(lane)) {
        send_channel_event(*network_.links_[lane], {ChannelEvent::kClose, id_}, {});
      }
    }
  }

  MultiplexedNetwork& network_;
  const uint64_t id_;
  const Address address_;
  const std::shared_ptr<ConnectionCallbacks> callbacks_;
  std::array<bool, kLaneCount> is_open_{};
  bool is_closed_ = false;
  Lifetime lifetime_;
};

std::unique_ptr<Connection> MultiplexedNetwork::open_connection(const Address& address,
                                                                ConnectionCallbacks callbacks) {
  return std::make_unique<Channel>(*this, address, std::move(callbacks));
}

Connection& MultiplexedNetwork::get_link(Lane lane) {
  if (!links_[lane]) {
    links_[lane] = environment_.get_network().open_connection(
        lane == kBulkLane ? routes_.bulk_address : routes_.address,
        {.on_frame = [this, lane](SharedBytes frame) { handle_event(lane, std::move(frame)); },
         .on_close = [this, lane](const Error& error) { handle_link_failure(lane, error); }});
  }
  return *links_[lane];
}

void MultiplexedNetwork::handle_event(Lane lane, SharedBytes frame) {
  const ChannelHeader header = split_channel_header(frame);
  const auto found = channels_.find(uint64_t{header.channel_id});
  if (found == channels_.end()) return;
  if (header.event == ChannelEvent::kFrame) return found->second->deliver_frame(std::move(frame));
  const std::string_view body = frame.get_view();
  if (header.event != ChannelEvent::kClose || body.empty()) {
    return handle_link_failure(
        lane, {ErrorCode::kConnectionLost, "the multiplexer sent a malformed frame"});
  }
  found->second->fail_channel(lane,
                              {static_cast<ErrorCode>(body.front()), std::string(body.substr(1))});
}

void MultiplexedNetwork::handle_link_failure(Lane lane, const Error& error) {
  // It stays in place during the callbacks, so that a frame which they send on one of its channels
  // cannot pass through a new link before that channel fails.
  for (auto next = channels_.begin(); next != channels_.end();) {
    const auto [channel_id, channel] = *next;
    if (channel->detach_lane(lane)) {
      channel->fail_channel(lane, error);
      next = channels_.begin();
    } else {
      ++next;
    }
  }
  links_[lane].reset();
}

class MultiplexedEnvironment final : public Environment {
 public:
  MultiplexedEnvironment(Environment& base, MultiplexerRoutes routes)
      : base_(base), network_(base, std::move(routes)) {}

  Network& get_network() override { return network_; }

  EventLoop& get_loop() override { return base_.get_loop(); }
  Executor& get_executor() override { return base_.get_executor(); }
  FileSystem& get_file_system() override { return base_.get_file_system(); }
  Random& get_random() override { return base_.get_random(); }
  uint64_t draw_secret() override { return base_.draw_secret(); }
  MetricRegistry& get_metrics() override { return base_.get_metrics(); }
  VersionGate& get_version_gate() override { return base_.get_version_gate(); }
  HeavyWorkGovernor& get_governor() override { return base_.get_governor(); }
  void abort_process(const Error& reason) override { base_.abort_process(reason); }
  void stop_tasks() override { base_.stop_tasks(); }
  bool should_inject_fault(std::string_view site) override {
    return base_.should_inject_fault(site);
  }

 private:
  Environment& base_;
  MultiplexedNetwork network_;
};

}  // namespace

std::unique_ptr<Environment> create_multiplexed_environment(Environment& environment,
                                                            MultiplexerRoutes routes) {
  return std::make_unique<MultiplexedEnvironment>(environment, std::move(routes));
}

}  // namespace nyala
