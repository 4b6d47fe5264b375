#include "io/socket_stream.h"

#include <absl/strings/numbers.h>
#include <netinet/tcp.h>

#include <asio/co_spawn.hpp>
#include <asio/connect.hpp>
#include <asio/use_awaitable.hpp>

#include "common/limits.h"

namespace nyala {
namespace {

using asio::ip::tcp;
using FrameLength = uint32_t;

constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
constexpr int kSilenceTimeoutSeconds = 10;
constexpr size_t kInputBufferBytes = 32 << 10;
constexpr size_t kMaxFrameBytes = kMaxMessageBytes + 64;
/// A peer that lets this much accumulate is disconnected.
constexpr size_t kMaxQueuedBytes = 4 * kMaxMessageBytes;
constexpr size_t kMaxRetainedOutputBytes = 1 << 20;

void configure_socket(tcp::socket& socket) {
  const auto set_tcp_option = [&](int option, int value) {
    setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof value);
  };
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  socket.non_blocking(true);
  socket.set_option(tcp::no_delay(true));
  // Without these, retransmission backs off for minutes after a partition, and the connections of
  // a machine that lost power stay open forever.
  socket.set_option(tcp::socket::keep_alive(true));
  set_tcp_option(TCP_KEEPIDLE, 3 * kSilenceTimeoutSeconds);
  set_tcp_option(TCP_KEEPINTVL, kSilenceTimeoutSeconds);
  set_tcp_option(TCP_USER_TIMEOUT, kSilenceTimeoutSeconds * 1000);
}

}  // namespace

Result<std::pair<std::string, uint16_t>> split_address(const Address& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == address.npos || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "address \"{}\" is not host:port", address);
  }
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return std::pair(std::move(host), static_cast<uint16_t>(port));
}

void SocketStream::start_stream(asio::ssl::context* tls_context, ConnectionCallbacks callbacks,
                                HostResolver* resolver) {
  callbacks_ = std::move(callbacks);
  if (state_ == State::kClosed) return;
  handshake_timer_ = loop_.start_timer(kHandshakeTimeout, [self = shared_from_this()] {
    self->fail_stream({ErrorCode::kUnavailable, "the handshake timed out"});
  });
  asio::co_spawn(
      loop_.get_context(), establish_connection(tls_context, resolver),
      [this, self = shared_from_this()](std::exception_ptr exception, Result<void> result) {
        if (exception) std::rethrow_exception(exception);
        if (!result) return fail_stream(std::move(result).error());
        if (state_ == State::kClosed) return close_stream();
        loop_.cancel_timer(handshake_timer_);
        state_ = State::kOpen;
        input_buffer_ = std::make_unique_for_overwrite<char[]>(kInputBufferBytes);
        start_read();
        schedule_write();
      });
}

asio::awaitable<Result<void>> SocketStream::establish_connection(asio::ssl::context* tls_context,
                                                                 HostResolver* resolver) {
  tcp::socket& socket = secure_socket_.socket;
  const bool is_client = resolver != nullptr;
  try {
    if (is_client && state_ != State::kClosed) {
      const auto parts = split_address(peer_address_);
      if (!parts) co_return std::unexpected(parts.error());
      const HostAddresses addresses = co_await resolver->resolve_host(parts->first);
      if (!addresses) co_return std::unexpected(addresses.error());
      if (state_ == State::kClosed) co_return Result<void>{};
      std::vector<tcp::endpoint> endpoints;
      for (const asio::ip::address& address : *addresses) {
        endpoints.emplace_back(address, parts->second);
      }
      co_await asio::async_connect(socket, endpoints, asio::use_awaitable);
      // TCP connects a socket to itself if its ephemeral port equals a free target port.
      if (socket.local_endpoint() == socket.remote_endpoint()) {
        throw asio::system_error(asio::error::connection_refused);
      }
    }
    configure_socket(socket);
    co_return co_await perform_handshake(secure_socket_, tls_context, is_client);
  } catch (const asio::system_error& error) {
    is_refused_ = error.code() == asio::error::connection_refused;
    co_return make_error(ErrorCode::kUnavailable, "{}", error.code().message());
  }
}

void SocketStream::close_stream() {
  state_ = State::kClosed;
  loop_.cancel_timer(handshake_timer_);
  asio::error_code ignored_error;
  secure_socket_.socket.close(ignored_error);
}

void SocketStream::fail_stream(Error error) {
  const State previous_state = state_;
  close_stream();
  if (previous_state == State::kClosed) return;
  if (previous_state == State::kConnecting && error.code != ErrorCode::kPermissionDenied) {
    error.code = ErrorCode::kUnavailable;
  }
  callbacks_.on_close(add_context(error, "connection to " + peer_address_).error());
}

void SocketStream::start_read() {
  const asio::mutable_buffer buffer =
      frame_ ? asio::buffer(frame_.get(), frame_size_) + frame_filled_size_
             : asio::buffer(input_buffer_.get(), kInputBufferBytes) + buffered_size_;
  visit_transport([&](auto& transport) {
    transport.async_read_some(
        buffer, [self = shared_from_this()](const asio::error_code& error, size_t size) {
          if (error) return self->fail_stream({ErrorCode::kConnectionLost, error.message()});
          if (self->state_ == State::kOpen) self->handle_input(size);
          if (self->state_ == State::kOpen) self->start_read();
        });
  });
}

void SocketStream::handle_input(size_t size) {
  if (frame_) {
    frame_filled_size_ += size;
    if (frame_filled_size_ == frame_size_) deliver_frame();
    return;
  }
  std::string_view input(input_buffer_.get(), buffered_size_ + size);
  while (input.size() >= sizeof(FrameLength) && state_ == State::kOpen) {
    frame_size_ = load_unaligned<FrameLength>(input.data());
    if (frame_size_ > kMaxFrameBytes) {
      return fail_stream(
          {ErrorCode::kConnectionLost,
           fmt::format("frame has {} bytes; the limit is {}", frame_size_, kMaxFrameBytes)});
    }
    input.remove_prefix(sizeof(FrameLength));
    frame_ = std::make_shared_for_overwrite<char[]>(frame_size_);
    frame_filled_size_ = input.copy(frame_.get(), frame_size_);
    input.remove_prefix(frame_filled_size_);
    if (frame_filled_size_ == frame_size_) deliver_frame();
  }
  buffered_size_ = input.size();
  std::memmove(input_buffer_.get(), input.data(), input.size());
}

void SocketStream::deliver_frame() {
  const std::string_view view(frame_.get(), frame_size_);
  callbacks_.on_frame(SharedBytes(std::exchange(frame_, nullptr), view));
}

void SocketStream::send_frame(std::string_view header, std::string_view body) {
  if (state_ == State::kClosed) return;
  if (get_queued_bytes() > kMaxQueuedBytes) {
    return loop_.post_task([self = shared_from_this()] {
      self->fail_stream({ErrorCode::kConnectionLost, "the peer does not read its input"});
    });
  }
  ByteWriter writer(queued_output_);
  writer.write_fixed<FrameLength>(header.size() + body.size());
  writer.write_raw(header);
  writer.write_raw(body);
  schedule_write();
}

void SocketStream::schedule_write() {
  if (is_writing_ || state_ != State::kOpen || queued_output_.empty()) return;
  is_writing_ = true;
  loop_.defer_socket_write([self = shared_from_this()] { self->write_output(); });
}

void SocketStream::write_output() {
  if (state_ != State::kOpen) return;
  if (unwritten_output_.empty()) {
    active_output_.clear();
    active_output_.swap(queued_output_);
    unwritten_output_ = active_output_;
  }
  if (!secure_socket_.tls_stream && !unwritten_output_.empty()) {
    // The common case needs no completion handler. After an error, the asynchronous write reports
    // it.
    asio::error_code ignored_error;
    unwritten_output_.remove_prefix(
        secure_socket_.socket.write_some(asio::buffer(unwritten_output_), ignored_error));
  }
  if (unwritten_output_.empty()) {
    if (active_output_.capacity() > kMaxRetainedOutputBytes) std::string().swap(active_output_);
    is_writing_ = false;
    return schedule_write();
  }
  visit_transport([&](auto& transport) {
    transport.async_write_some(
        asio::buffer(unwritten_output_),
        [self = shared_from_this()](const asio::error_code& error, size_t size) {
          if (error) return self->fail_stream({ErrorCode::kConnectionLost, error.message()});
          self->unwritten_output_.remove_prefix(size);
          self->write_output();
        });
  });
}

}  // namespace nyala
