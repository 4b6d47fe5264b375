#include "io/rpc_proxy.h"

namespace nyala {
namespace {

/// New streams avoid a connection whose ping is older, since TCP may be backing off on it.
constexpr Duration kMaxPingAge = std::chrono::seconds(1);

}  // namespace

Result<void> RpcProxy::start_listening(const std::string& path) {
  const auto on_accept = [this](std::unique_ptr<Connection> connection) {
    const uint64_t client_id = ++last_client_id_;
    clients_[client_id] = std::move(connection);
    return ConnectionCallbacks{
        .on_frame = std::bind_front(&RpcProxy::handle_client_frame, this, client_id),
        .on_close = [this, client_id](const Error&) { remove_client(client_id); }};
  };
  ASSIGN_OR_RETURN(listener_, network_.open_local_listener(path, on_accept));
  return {};
}

std::shared_ptr<RpcProxy::Upstream> RpcProxy::get_upstream(const Address& address) {
  std::shared_ptr<Upstream>& upstream = upstreams_[address];
  const MonotonicTime now = loop_.get_monotonic_time();
  if (upstream && now - upstream->ping_time.value_or(now) < kMaxPingAge) return upstream;
  upstream = std::make_shared<Upstream>(address);
  upstream->connection = network_.open_connection(
      address,
      {.on_frame = std::bind_front(&RpcProxy::handle_server_frame, this, std::ref(*upstream)),
       .on_close = std::bind_front(&RpcProxy::close_upstream, this, std::ref(*upstream))});
  return upstream;
}

void RpcProxy::handle_client_frame(uint64_t client_id, SharedBytes frame) {
  const auto header = split_header<ProxyHeader>(frame);
  const StreamKey key{client_id, uint64_t{header.stream_id}};
  const auto stream = streams_.find(key);
  if (stream == streams_.end()) {
    // Any other frame was sent before the client learned that its stream had ended.
    if (header.kind == ProxyFrameKind::kOpen) {
      streams_[key].upstream = get_upstream(Address(frame.get_view()));
    }
  } else if (header.kind == ProxyFrameKind::kData) {
    forward_frame(key, stream->second, std::move(frame));
  } else if (header.kind == ProxyFrameKind::kClose) {
    cancel_calls(stream->second);
    streams_.erase(stream);
  } else {
    remove_client(client_id);
  }
}

void RpcProxy::forward_frame(StreamKey key, Stream& stream, SharedBytes frame) {
  Upstream& upstream = *stream.upstream;
  FrameHeader header = split_header(frame);
  const uint64_t client_call_id = header.call_id;
  if (header.kind == FrameKind::kCancel) {
    if (const auto id = stream.call_ids.extract(client_call_id)) cancel_call(upstream, id.mapped());
    return;
  }
  if (header.kind == FrameKind::kPing) {
    upstream.pinging_streams.push_back(key);
    if (!upstream.ping_time) upstream.ping_time = loop_.get_monotonic_time();
  } else if (header.kind != FrameKind::kRequest) {
    return remove_client(key.first);
  } else if (client_call_id != 0) {
    header.call_id = stream.call_ids[client_call_id] = ++last_call_id_;
    upstream.calls[last_call_id_] = {key, client_call_id};
  }
  send_rpc_frame(*upstream.connection, header, frame.get_view());
}

void RpcProxy::remove_client(uint64_t client_id) {
  const auto first = streams_.lower_bound({client_id, 0});
  const auto end = streams_.lower_bound({client_id + 1, 0});
  for (auto stream = first; stream != end; ++stream) cancel_calls(stream->second);
  streams_.erase(first, end);
  clients_.erase(client_id);
}

void RpcProxy::cancel_calls(const Stream& stream) {
  for (const auto& [client_call_id, id] : stream.call_ids) cancel_call(*stream.upstream, id);
}

void RpcProxy::cancel_call(Upstream& upstream, uint64_t call_id) {
  upstream.calls.erase(call_id);
  send_rpc_frame(*upstream.connection, {FrameKind::kCancel, 0, call_id}, {});
}

void RpcProxy::handle_server_frame(Upstream& upstream, SharedBytes frame) {
  upstream.ping_time.reset();
  FrameHeader header = split_header(frame);
  if (header.kind == FrameKind::kPong && !upstream.pinging_streams.empty()) {
    const StreamKey key = upstream.pinging_streams.front();
    upstream.pinging_streams.pop_front();
    if (streams_.contains(key)) send_to_stream(key, header, {});
  } else if (header.kind != FrameKind::kResponse && header.kind != FrameKind::kError) {
    close_upstream(upstream,
                   {ErrorCode::kConnectionLost, upstream.address + " sent a malformed frame"});
  } else if (const auto call = upstream.calls.extract(uint64_t{header.call_id})) {
    const auto& [key, client_call_id] = call.mapped();
    streams_.at(key).call_ids.erase(client_call_id);
    header.call_id = client_call_id;
    send_to_stream(key, header, frame.get_view());
  }
}

void RpcProxy::send_to_stream(StreamKey key, FrameHeader header, std::string_view body) {
  send_proxy_frame(*clients_.at(key.first), {ProxyFrameKind::kData, key.second},
                   {reinterpret_cast<const char*>(&header), sizeof header}, body);
}

void RpcProxy::close_upstream(const Upstream& upstream, const Error& error) {
  const char prefix[] = {static_cast<char>(error.code), upstream.connection->is_refused()};
  const Upstream* const closed = &upstream;
  absl::erase_if(streams_, [&](const auto& entry) {
    const auto& [key, stream] = entry;
    if (stream.upstream.get() != closed) return false;
    send_proxy_frame(*clients_.at(key.first), {ProxyFrameKind::kClose, key.second},
                     {prefix, sizeof prefix}, error.message);
    return true;
  });
  absl::erase_if(upstreams_, [&](const auto& entry) { return entry.second.get() == closed; });
}

}  // namespace nyala
