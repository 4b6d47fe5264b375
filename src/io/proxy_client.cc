#include "io/proxy_client.h"

#include "io/proxy_frame.h"

namespace nyala {

class ProxyClient::Stream final : public Connection {
 public:
  Stream(ProxyClient& owner, Address address, ConnectionCallbacks callbacks)
      : owner_(owner),
        id_(++owner.last_stream_id_),
        address_(std::move(address)),
        callbacks_(std::make_shared<const ConnectionCallbacks>(std::move(callbacks))) {
    owner_.streams_[id_] = this;
    send_to_proxy(ProxyFrameKind::kOpen, {}, address_);
  }
  ~Stream() override { close_stream(); }

  void send_frame(std::string_view header, std::string_view body) override {
    const bool is_cancellation = header.starts_with(static_cast<char>(FrameKind::kCancel));
    if (!direct_ && !is_cancellation &&
        (body.size() > kMaxSharedRequestBytes || !admit_bytes(body.size()))) {
      open_direct_connection();
    }
    if (direct_) direct_->send_frame(header, body);
    // The call may have taken either path, and an unknown call ID is ignored.
    if (!direct_ || is_cancellation) send_to_proxy(ProxyFrameKind::kData, header, body);
    has_shared_frames_ |= !direct_;
  }
  size_t get_queued_bytes() const override {
    const Connection* connection = direct_ ? direct_.get() : owner_.link_.get();
    return connection != nullptr ? connection->get_queued_bytes() : 0;
  }
  PeerRole get_peer_role() const override { return PeerRole::kServer; }
  bool is_refused() const override { return is_refused_; }

  // These two may destroy the stream.

  void deliver_frame(SharedBytes frame) {
    if (!direct_) admit_bytes(frame.get_size());
    std::shared_ptr(callbacks_)->on_frame(std::move(frame));
  }
  void fail_stream(const Error& error, bool is_refused) {
    is_refused_ = is_refused;
    // That one path delivered nothing says nothing about the other.
    const Error reported{direct_ && has_shared_frames_ ? ErrorCode::kConnectionLost : error.code,
                         error.message};
    close_stream();
    std::shared_ptr(callbacks_)->on_close(reported);
  }

 private:
  void send_to_proxy(ProxyFrameKind kind, std::string_view prefix, std::string_view body) const {
    if (owner_.link_) send_proxy_frame(*owner_.link_, {kind, id_}, prefix, body);
  }

  void detach_from_proxy() {
    if (owner_.streams_.erase(id_) != 0) send_to_proxy(ProxyFrameKind::kClose, {}, {});
  }

  void close_stream() {
    direct_.reset();
    detach_from_proxy();
  }

  /// Counts `size_bytes`, and returns false if the traffic is above the limit.
  bool admit_bytes(size_t size_bytes) {
    if (const MonotonicTime now = owner_.loop_.get_monotonic_time(); now >= window_end_) {
      window_end_ = now + std::chrono::seconds(1);
      window_bytes_ = 0;
    }
    window_bytes_ += size_bytes;
    return window_bytes_ <= kMaxSharedBytesPerSecond;
  }

  void open_direct_connection() {
    if (!has_shared_frames_) detach_from_proxy();
    direct_ = owner_.network_.open_connection(
        address_,
        {.on_frame = std::bind_front(&Stream::deliver_frame, this),
         .on_close = [this](const Error& error) { fail_stream(error, direct_->is_refused()); }});
  }

  ProxyClient& owner_;
  const uint64_t id_;
  const Address address_;
  /// Shared, because a callback may destroy the stream.
  const std::shared_ptr<const ConnectionCallbacks> callbacks_;
  std::unique_ptr<Connection> direct_;
  bool has_shared_frames_ = false;
  bool is_refused_ = false;
  MonotonicTime window_end_ = MonotonicTime::min();
  size_t window_bytes_ = 0;
};

std::unique_ptr<Connection> ProxyClient::open_connection(const Address& address,
                                                         ConnectionCallbacks callbacks) {
  if (!link_) {
    link_ = network_.open_local_connection(
        proxy_path_, {.on_frame = std::bind_front(&ProxyClient::handle_frame, this),
                      .on_close = std::bind_front(&ProxyClient::close_link, this)});
  }
  if (!link_) return network_.open_connection(address, std::move(callbacks));
  return std::make_unique<Stream>(*this, address, std::move(callbacks));
}

void ProxyClient::handle_frame(SharedBytes frame) {
  const auto header = split_header<ProxyHeader>(frame);
  const auto stream = streams_.find(uint64_t{header.stream_id});
  if (stream == streams_.end()) return;
  if (header.kind == ProxyFrameKind::kData) return stream->second->deliver_frame(std::move(frame));
  const std::string_view body = frame.get_view();
  if (header.kind != ProxyFrameKind::kClose || body.size() < 2) {
    return close_link({ErrorCode::kConnectionLost, "the proxy sent a malformed frame"});
  }
  stream->second->fail_stream({static_cast<ErrorCode>(body[0]), std::string(body.substr(2))},
                              /*is_refused=*/body[1] != 0);
}

void ProxyClient::close_link(const Error& error) {
  // Each callback may destroy any stream, or this object.
  for (const auto& [id, stream] : streams_) {
    loop_.post_task(lifetime_.guard_callback([this, id, error] {
      if (const auto found = streams_.find(id); found != streams_.end()) {
        found->second->fail_stream(error, /*is_refused=*/false);
      }
    }));
  }
  link_.reset();
}

}  // namespace nyala
