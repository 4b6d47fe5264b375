#include "io/network/socket_stream.h"

#include <absl/strings/numbers.h>
#include <netinet/tcp.h>

#include <asio/co_spawn.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>

#include "common/limits.h"
#include "io/backoff.h"
#include "io/network/unix_socket.h"

namespace nyala {
namespace {

using asio::ip::tcp;
using FrameLength = uint32_t;

constexpr Duration kHandshakeTimeout = std::chrono::seconds(10);
/// The timeouts for one of a host's several IP addresses.
constexpr Backoff<Duration> kEndpointTimeouts{std::chrono::milliseconds(200), kHandshakeTimeout,
                                              /*growth_permille=*/1250};
constexpr int kIdleTimeoutSeconds = 10;
/// TCP_RTO_MIN_US, which kernels before 6.15 reject and their headers lack.
constexpr int kMinRetransmissionTimeoutOption = 45;
constexpr int kMinRetransmissionTimeoutMicroseconds = 20'000;
/// A shared suffix is copied, and a frame is read, in parts of this size, so that a large one does
/// not block the loop.
constexpr size_t kMaxStepBytes = 256 << 10;
constexpr size_t kInputBufferBytes = 32 << 10;
constexpr size_t kMaxFrameBytes = kMaxMessageBytes + 64;
/// A peer that lets this much accumulate is disconnected.
constexpr size_t kMaxQueuedBytes = 4 * kMaxMessageBytes;
constexpr size_t kMaxRetainedOutputBytes = 1 << 20;
/// The buffers of Asio and OpenSSL for one connection.
constexpr size_t kTlsStateBytes = 96 << 10;
constexpr size_t kOversizedPrefixBytes = 64;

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
  set_tcp_option(TCP_KEEPIDLE, 3 * kIdleTimeoutSeconds);
  set_tcp_option(TCP_KEEPINTVL, kIdleTimeoutSeconds);
  set_tcp_option(TCP_USER_TIMEOUT, kIdleTimeoutSeconds * 1000);
  // Most messages are one packet, whose loss only a timer detects: by default after 200 ms.
  set_tcp_option(kMinRetransmissionTimeoutOption, kMinRetransmissionTimeoutMicroseconds);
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
  update_charge();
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
        update_charge();
        start_read();
        schedule_write();
      });
}

asio::awaitable<Result<void>> SocketStream::establish_connection(asio::ssl::context* tls_context,
                                                                 HostResolver* resolver) {
  tcp::socket& socket = secure_socket_.socket;
  const bool is_client = resolver != nullptr;
  try {
    if (is_unix_socket_) {
      if (state_ == State::kClosed) co_return Result<void>{};
      if (is_client) connect_unix_socket(socket, peer_address_);
      socket.non_blocking(true);
      secure_socket_.peer_role = PeerRole::kServer;
      co_return Result<void>{};
    }
    if (is_client && state_ != State::kClosed) {
      const auto parts = split_address(peer_address_);
      if (!parts) co_return std::unexpected(parts.error());
      const HostAddresses addresses = co_await resolver->resolve_host(parts->first);
      if (!addresses) co_return std::unexpected(addresses.error());
      if (state_ == State::kClosed) co_return Result<void>{};
      std::deque<tcp::endpoint> endpoints;
      for (const asio::ip::address& address : *addresses) {
        endpoints.emplace_back(address, parts->second);
      }
      co_await connect_socket(std::move(endpoints));
      // TCP connects a socket to itself if its ephemeral port equals a free target port.
      if (socket.local_endpoint() == socket.remote_endpoint()) {
        throw asio::system_error(asio::error::connection_refused);
      }
    }
    configure_socket(socket);
    co_return co_await perform_handshake(secure_socket_, tls_context, is_client);
  } catch (const asio::system_error& error) {
    is_rejected_ = error.code() == asio::error::connection_refused;
    co_return make_error(ErrorCode::kUnavailable, "{}", error.code().message());
  }
}

asio::awaitable<void> SocketStream::connect_socket(std::deque<tcp::endpoint> endpoints) {
  tcp::socket& socket = secure_socket_.socket;
  asio::error_code error = asio::error::host_not_found;
  for (Duration timeout = kEndpointTimeouts.first_delay;
       !endpoints.empty() && state_ != State::kClosed; endpoints.pop_front()) {
    const TimerId timer = loop_.start_timer(endpoints.size() > 1 ? timeout : kHandshakeTimeout,
                                            [self = shared_from_this()] {
                                              asio::error_code ignored_error;
                                              self->secure_socket_.socket.cancel(ignored_error);
                                            });
    co_await socket.async_connect(endpoints.front(),
                                  asio::redirect_error(asio::use_awaitable, error));
    loop_.cancel_timer(timer);
    if (!error) co_return;
    socket.close();
    if (error != asio::error::operation_aborted) continue;
    endpoints.push_back(endpoints.front());
    timeout = kEndpointTimeouts.get_next_delay(timeout);
  }
  throw asio::system_error(error);
}

void SocketStream::close_stream() {
  state_ = State::kClosed;
  loop_.cancel_timer(handshake_timer_);
  asio::error_code ignored_error;
  secure_socket_.socket.close(ignored_error);
  update_charge();
}

void SocketStream::exempt_from_limits() {
  if (std::exchange(is_limited_, false)) update_charge();
}

void SocketStream::couple_input(const std::shared_ptr<SocketStream>& destination) {
  destination_ = destination;
  destination->source_ = weak_from_this();
  is_limited_ |= destination->is_limited_;
}

size_t SocketStream::get_destination_backlog() const {
  const std::shared_ptr<SocketStream> destination = destination_.lock();
  const size_t queued_bytes = destination ? destination->queued_bytes_ : 0;
  return queued_bytes > kInputBufferBytes ? queued_bytes : 0;
}

void SocketStream::handle_destination_progress() {
  if (paused_backlog_bytes_ == 0 || state_ != State::kOpen) return;
  has_input_progress_ = true;
  if (get_destination_backlog() != 0) return;
  paused_backlog_bytes_ = 0;
  update_charge();
  start_read();
}

void SocketStream::update_charge() {
  SocketMemory::Charge charge;
  if (state_ != State::kClosed) {
    const size_t frame_bytes = frame_ ? frame_size_ : 0;
    const size_t output_bytes = active_output_.capacity() + full_output_capacity_ +
                                queued_output_.capacity() + withheld_bytes_;
    charge.connection_bytes = kInputBufferBytes + (secure_socket_.tls_stream ? kTlsStateBytes : 0);
    charge.buffer_bytes = frame_bytes + output_bytes;
    if (is_limited_ && frame_bytes > kInputBufferBytes) charge.request_bytes = frame_bytes;
    if (is_limited_) charge.request_bytes += paused_backlog_bytes_;
    if (is_limited_ && queued_bytes_ + withheld_bytes_ > kInputBufferBytes)
      charge.response_bytes = output_bytes;
  }
  memory_->update_charge(*this, std::exchange(charge_, charge), charge);
}

bool SocketStream::is_input_stalled() const {
  // Bytes that wait in the kernel show that this process was the slow one.
  asio::error_code ignored_error;
  return charge_.request_bytes != 0 && !has_input_progress_ &&
         (paused_backlog_bytes_ != 0 || secure_socket_.socket.available(ignored_error) == 0);
}

void SocketStream::fail_stream(Error error) {
  const State previous_state = state_;
  close_stream();
  if (previous_state == State::kClosed) return;
  if (previous_state == State::kConnecting && error.code != ErrorCode::kPermissionDenied &&
      error.code != ErrorCode::kUnsupported) {
    error.code = ErrorCode::kUnavailable;
  }
  callbacks_.on_close(add_context(error, "connection to " + peer_address_).error());
}

void SocketStream::resume_input() {
  if (state_ != State::kOpen) return;
  admission_ = Admission::kGranted;
  handle_input(0);
  if (state_ == State::kOpen) start_read();
}

void SocketStream::start_read() {
  if (const size_t backlog_bytes = get_destination_backlog(); backlog_bytes != 0) {
    paused_backlog_bytes_ = std::max(paused_backlog_bytes_, backlog_bytes);
    return update_charge();
  }
  if (admission_ == Admission::kWaiting) return;
  const asio::mutable_buffer buffer =
      frame_ ? asio::buffer(asio::buffer(frame_.get(), frame_size_) + frame_filled_size_,
                            kMaxStepBytes)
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
  has_input_progress_ = true;
  if (frame_) {
    frame_filled_size_ += size;
    if (frame_filled_size_ != frame_size_) return;
    deliver_frame();
    return update_charge();
  }
  std::string_view input(input_buffer_.get(), buffered_size_ + size);
  while (state_ == State::kOpen) {
    const size_t skipped_size = std::min(discarded_size_, input.size());
    input.remove_prefix(skipped_size);
    discarded_size_ -= skipped_size;
    if (input.size() < sizeof(FrameLength)) break;
    frame_size_ = load_unaligned<FrameLength>(input.data());
    if (frame_size_ > kMaxFrameBytes) {
      return fail_stream(
          {ErrorCode::kConnectionLost,
           fmt::format("frame has {} bytes; the limit is {}", frame_size_, kMaxFrameBytes)});
    }
    if (!allocate_frame()) break;
    input.remove_prefix(sizeof(FrameLength));
    frame_filled_size_ = input.copy(frame_.get(), frame_size_);
    input.remove_prefix(frame_filled_size_);
    if (frame_filled_size_ != frame_size_) {
      update_charge();
      break;
    }
    deliver_frame();
  }
  buffered_size_ = input.size();
  std::memmove(input_buffer_.get(), input.data(), input.size());
}

bool SocketStream::allocate_frame() {
  if (is_limited_ && frame_size_ > kInputBufferBytes) {
    if (frame_size_ > memory_->get_max_request_bytes()) {
      oversized_frame_size_ = std::exchange(frame_size_, kOversizedPrefixBytes);
    } else if (std::exchange(admission_, Admission::kNotRequested) != Admission::kGranted &&
               !memory_->admit_frame(shared_from_this(), frame_size_)) {
      admission_ = Admission::kWaiting;
      return false;
    }
  }
  frame_ = std::make_shared_for_overwrite<char[]>(frame_size_);
  return true;
}

void SocketStream::deliver_frame() {
  const std::string_view view(frame_.get(), frame_size_);
  SharedBytes frame(std::exchange(frame_, nullptr), view);
  if (oversized_frame_size_ == 0) return callbacks_.on_frame(std::move(frame));
  const size_t size = std::exchange(oversized_frame_size_, 0);
  discarded_size_ = size - frame_size_;
  const Error error{ErrorCode::kLimitExceeded,
                    fmt::format("the message has {} bytes; the server's memory limit allows {}",
                                size, memory_->get_max_request_bytes())};
  if (!callbacks_.on_oversized_frame) return fail_stream(error);
  callbacks_.on_oversized_frame(std::move(frame), error);
}

bool SocketStream::check_output_size() {
  if (queued_bytes_ + withheld_bytes_ <= kMaxQueuedBytes) return true;
  loop_.post_task([self = shared_from_this()] {
    self->fail_stream({ErrorCode::kConnectionLost, "the peer does not read its input"});
  });
  return false;
}

void SocketStream::set_withheld_bytes(size_t size_bytes) {
  if (charge_.response_bytes == 0) has_output_progress_ = true;
  withheld_bytes_ = size_bytes;
  check_output_size();
  update_charge();
}

void SocketStream::send_frame(std::string_view header, std::string_view body,
                              SharedBytes shared_suffix) {
  if (state_ == State::kClosed || !check_output_size()) return;
  const size_t frame_bytes = sizeof(FrameLength) + header.size() + body.size();
  if (!queued_output_.empty() && queued_output_.size() + frame_bytes > kMaxRetainedOutputBytes) {
    finish_queued_output({});
  }
  if (queued_output_.empty()) queued_output_.reserve(frame_bytes);
  ByteWriter writer(queued_output_);
  writer.write_fixed<FrameLength>(header.size() + body.size() + shared_suffix.get_size());
  writer.write_raw(header);
  writer.write_raw(body);
  if (charge_.response_bytes == 0) has_output_progress_ = true;
  queued_bytes_ += frame_bytes + shared_suffix.get_size();
  if (shared_suffix.get_size() != 0) finish_queued_output(std::move(shared_suffix));
  update_charge();
  schedule_write();
}

void SocketStream::finish_queued_output(SharedBytes shared_suffix) {
  full_outputs_.push_back({std::exchange(queued_output_, {}), std::move(shared_suffix)});
  full_output_capacity_ += full_outputs_.back().get_capacity();
}

void SocketStream::schedule_write() {
  if (is_writing_ || state_ != State::kOpen || queued_bytes_ == 0) return;
  is_writing_ = true;
  loop_.defer_socket_write([self = shared_from_this()] { self->write_output(); });
}

void SocketStream::advance_output(size_t size) {
  unwritten_output_.remove_prefix(size);
  queued_bytes_ -= size;
  if (size == 0) return;
  has_output_progress_ = true;
  if (const auto source = source_.lock()) source->handle_destination_progress();
}

void SocketStream::activate_full_output() {
  FullOutput& output = full_outputs_.front();
  full_output_capacity_ -= output.get_capacity();
  active_output_.clear();
  if (!output.bytes.empty()) active_output_ = std::exchange(output.bytes, {});
  const std::string_view part =
      output.shared_suffix.get_view().substr(output.copied_suffix_bytes, kMaxStepBytes);
  active_output_ += part;
  output.copied_suffix_bytes += part.size();
  if (output.copied_suffix_bytes == output.shared_suffix.get_size())
    return full_outputs_.pop_front();
  full_output_capacity_ += output.get_capacity();
}

void SocketStream::write_output() {
  if (state_ != State::kOpen) return;
  if (unwritten_output_.empty()) {
    if (full_outputs_.empty()) {
      active_output_.clear();
      active_output_.swap(queued_output_);
    } else {
      activate_full_output();
    }
    unwritten_output_ = active_output_;
  }
  if (!secure_socket_.tls_stream && !unwritten_output_.empty()) {
    // The common case needs no completion handler. After an error, the asynchronous write reports
    // it.
    asio::error_code ignored_error;
    advance_output(
        secure_socket_.socket.write_some(asio::buffer(unwritten_output_), ignored_error));
  }
  if (unwritten_output_.empty()) {
    const size_t retained_bytes = memory_->has_spare_capacity() ? kMaxRetainedOutputBytes : 0;
    if (active_output_.capacity() > retained_bytes) std::string().swap(active_output_);
    if (queued_output_.empty() && queued_output_.capacity() > retained_bytes) {
      std::string().swap(queued_output_);
    }
    update_charge();
    is_writing_ = false;
    return schedule_write();
  }
  update_charge();
  visit_transport([&](auto& transport) {
    transport.async_write_some(
        asio::buffer(unwritten_output_),
        [self = shared_from_this()](const asio::error_code& error, size_t size) {
          if (error) return self->fail_stream({ErrorCode::kConnectionLost, error.message()});
          self->advance_output(size);
          self->write_output();
        });
  });
}

}  // namespace nyala
