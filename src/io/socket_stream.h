// Frames over one TCP socket: a 32-bit length, then that many bytes. Internal to src/io.
#pragma once

#include <memory>

#include "io/asio_event_loop.h"
#include "io/host_resolver.h"
#include "io/socket_handshake.h"

namespace nyala {

/// Pending operations keep the stream alive after its owner has closed it.
class SocketStream : public std::enable_shared_from_this<SocketStream> {
 public:
  SocketStream(AsioEventLoop& loop, asio::ip::tcp::socket socket, Address peer_address)
      : loop_(loop), secure_socket_{std::move(socket)}, peer_address_(std::move(peer_address)) {}

  /// With a `resolver`, connects to the peer address; without one, the socket is an accepted one.
  /// Then performs the handshake.
  void start_stream(asio::ssl::context* tls_context, ConnectionCallbacks callbacks,
                    HostResolver* resolver = nullptr);
  /// No callback runs afterwards.
  void close_stream();

  void send_frame(std::string_view header, std::string_view body);
  size_t get_queued_bytes() const { return queued_output_.size() + unwritten_output_.size(); }
  PeerRole get_peer_role() const { return secure_socket_.peer_role; }
  bool is_refused() const { return is_refused_; }

 private:
  asio::awaitable<Result<void>> establish_connection(asio::ssl::context* tls_context,
                                                     HostResolver* resolver);
  void fail_stream(Error error);
  void start_read();
  void handle_input(size_t size);
  void deliver_frame();
  void schedule_write();
  void write_output();

  /// Calls `operation` with the TLS stream if there is one, and otherwise with the socket.
  template <class Operation>
  void visit_transport(Operation operation) {
    secure_socket_.tls_stream ? operation(*secure_socket_.tls_stream)
                              : operation(secure_socket_.socket);
  }

  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  AsioEventLoop& loop_;
  SecureSocket secure_socket_;
  const Address peer_address_;
  ConnectionCallbacks callbacks_;
  State state_ = State::kConnecting;
  bool is_refused_ = false;
  TimerId handshake_timer_;

  /// Small frames are read in bulk and copied out; the rest of a partial frame is read in place.
  std::unique_ptr<char[]> input_buffer_;
  size_t buffered_size_ = 0;
  std::shared_ptr<char[]> frame_;
  size_t frame_size_ = 0;
  size_t frame_filled_size_ = 0;

  std::string queued_output_;
  std::string active_output_;
  std::string_view unwritten_output_;  ///< A suffix of active_output_.
  bool is_writing_ = false;
};

/// Splits "host:port" or "[IPv6 address]:port".
Result<std::pair<std::string, uint16_t>> split_address(const Address& address);

}  // namespace nyala
