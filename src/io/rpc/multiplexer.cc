// RpcMultiplexer of io/multiplexer.h.
#include "io/multiplexer.h"

#include <absl/container/btree_map.h>

#include <map>

#include "common/version_gate.h"
#include "io/rpc/multiplexer_frame.h"

namespace nyala {
namespace {

/// Copying a smaller response lets it share a buffer with other frames.
constexpr size_t kMinSharedResponseBytes = 64 << 10;

struct Caller {
  std::unique_ptr<Connection> link;
  /// Their destruction uses the other members.
  absl::btree_map<uint64_t, std::unique_ptr<MultiplexedChannel>> channels;
};

}  // namespace

struct MultiplexedChannel {
  ~MultiplexedChannel() {
    while (!calls.empty()) cancel_call(calls.begin()->first);
  }

  void add_call(uint64_t call_id, const std::shared_ptr<MultiplexedCall>& call) {
    cancel_call(call_id);
    call->channel_ = this;
    call->call_id_ = call_id;
    calls.emplace(call_id, call);
  }

  /// Returns null if the call is not pending.
  std::shared_ptr<MultiplexedCall> remove_call(uint64_t call_id) {
    auto node = calls.extract(call_id);
    if (node.empty()) return nullptr;
    node.mapped()->channel_ = nullptr;
    return std::move(node.mapped());
  }

  void cancel_call(uint64_t call_id) {
    const std::shared_ptr<MultiplexedCall> call = remove_call(call_id);
    if (call && call->on_cancel) std::exchange(call->on_cancel, nullptr)();
  }

  Caller& caller;
  const VersionGate& version_gate;
  const uint64_t id;
  const uint64_t stream_id;
  const Address address;
  absl::btree_map<uint64_t, std::shared_ptr<MultiplexedCall>> calls;
};

void MultiplexedCall::send_response(const SharedBytes& response, uint64_t server_cluster_id) {
  if (!is_pending()) return;
  const ChannelFrameHeaders headers(channel_->id,
                                    {FrameKind::kResponse, 0, call_id_, 0, server_cluster_id,
                                     channel_->version_gate.get_cluster_version()});
  Connection& link = *channel_->caller.link;
  response.get_size() >= kMinSharedResponseBytes
      ? link.send_shared_frame(headers.get_bytes(), response)
      : link.send_frame(headers.get_bytes(), response.get_view());
  channel_->remove_call(call_id_);
}

void MultiplexedCall::send_error(const Error& error) {
  if (!is_pending()) return;
  send_channel_frame(*channel_->caller.link, channel_->id, {FrameKind::kError, 0, call_id_},
                     static_cast<char>(error.code) + error.message);
  channel_->remove_call(call_id_);
}

void MultiplexedCall::fail_connection(Error error) {
  if (!is_pending()) return;
  for (const auto& [call_id, call] : channel_->calls) {
    if (call->connection_number != 0 && call->connection_number != connection_number) {
      error.code = ErrorCode::kConnectionLost;
    }
  }
  Caller& caller = channel_->caller;
  const uint64_t channel_id = channel_->id;
  send_channel_event(*caller.link, {ChannelEvent::kClose, channel_id},
                     static_cast<char>(error.code) + error.message);
  caller.channels.erase(channel_id);
}

class RpcMultiplexer::Impl {
 public:
  Impl(Environment& environment, CallHandler on_call)
      : environment_(environment), on_call_(std::move(on_call)) {}

  Result<void> start_listening(const Address& address) {
    const auto on_accept = [this](std::unique_ptr<Connection> link) {
      const uint64_t caller_id = ++last_id_;
      Caller& caller = callers_[caller_id];
      caller.link = std::move(link);
      return ConnectionCallbacks{
          .on_frame =
              [this, caller_id, &caller](SharedBytes frame) {
                if (!handle_event(caller, std::move(frame))) callers_.erase(caller_id);
              },
          .on_close = [this, caller_id](const Error&) { callers_.erase(caller_id); }};
    };
    ASSIGN_OR_RETURN(listener_, environment_.get_network().open_listener(address, on_accept));
    return {};
  }

  size_t get_caller_count() const { return callers_.size(); }

 private:
  /// These two return false if the frame is malformed.
  bool handle_event(Caller& caller, SharedBytes frame) {
    const ChannelHeader header = split_channel_header(frame);
    const uint64_t channel_id = header.channel_id;
    switch (header.event) {
      case ChannelEvent::kOpen:
        caller.channels[channel_id] =
            std::make_unique<MultiplexedChannel>(caller, environment_.get_version_gate(),
                                                 channel_id, ++last_id_, Address(frame.get_view()));
        return true;
      case ChannelEvent::kFrame: {
        const auto found = caller.channels.find(channel_id);
        return found == caller.channels.end() || handle_frame(*found->second, std::move(frame));
      }
      case ChannelEvent::kClose:
        caller.channels.erase(channel_id);
        return true;
    }
    return false;
  }

  bool handle_frame(MultiplexedChannel& channel, SharedBytes frame) {
    const FrameHeader header = split_header(frame);
    if (header.kind == FrameKind::kCancel) {
      channel.cancel_call(header.call_id);
      return true;
    }
    if (header.kind != FrameKind::kRequest) return false;
    // The caller may have learned it through another multiplexer, and the server may not know it.
    environment_.get_version_gate().observe_cluster_version(header.cluster_version);
    const auto call = std::make_shared<MultiplexedCall>();
    call->address = channel.address;
    call->method = {header.method};
    call->request = std::move(frame);
    call->fence = {header.fence / 2, header.fence % 2 == 1};
    call->cluster_id = header.cluster_id;
    call->stream_id = channel.stream_id;
    channel.add_call(header.call_id, call);
    on_call_(call);
    return true;
  }

  Environment& environment_;
  const CallHandler on_call_;
  std::map<uint64_t, Caller> callers_;
  uint64_t last_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

RpcMultiplexer::RpcMultiplexer(Environment& environment, CallHandler on_call)
    : impl_(std::make_unique<Impl>(environment, std::move(on_call))) {}

RpcMultiplexer::~RpcMultiplexer() = default;

Result<void> RpcMultiplexer::start_listening(const Address& address) {
  return impl_->start_listening(address);
}

size_t RpcMultiplexer::get_caller_count() const { return impl_->get_caller_count(); }

}  // namespace nyala
