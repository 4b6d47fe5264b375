// Frames over one TCP socket: a 32-bit length, then that many bytes. Internal to src/io.
#pragma once

#include <deque>
#include <memory>

#include "io/network/host_resolver.h"
#include "io/network/socket_handshake.h"
#include "io/network/socket_memory.h"
#include "io/runtime/asio_event_loop.h"

namespace nyala {

/// Pending operations keep the stream alive after its owner has closed it.
class SocketStream : public std::enable_shared_from_this<SocketStream> {
 public:
  /// The owner must call close_stream.
  SocketStream(AsioEventLoop& loop, std::shared_ptr<SocketMemory> memory,
               asio::ip::tcp::socket socket, Address peer_address)
      : loop_(loop),
        memory_(std::move(memory)),
        secure_socket_{std::move(socket)},
        peer_address_(std::move(peer_address)),
        is_limited_(secure_socket_.socket.is_open()) {}

  /// With a `resolver`, connects to the peer address; without one, the socket is an accepted one.
  /// Then performs the handshake.
  void start_stream(asio::ssl::context* tls_context, ConnectionCallbacks callbacks,
                    HostResolver* resolver = nullptr);
  /// No callback runs afterwards.
  void close_stream();
  /// Closes the stream and runs on_close.
  void fail_stream(Error error);

  /// `shared_suffix` ends the frame, and is copied only when the frame is next to be written.
  void send_frame(std::string_view header, std::string_view body, SharedBytes shared_suffix = {});
  size_t get_queued_bytes() const { return queued_bytes_; }
  void set_withheld_bytes(size_t size_bytes);
  PeerRole get_peer_role() const { return secure_socket_.peer_role; }
  uint64_t get_peer_group_id() const { return secure_socket_.peer_group_id; }
  /// See SecureSocket. Call it before start_stream.
  void enable_peer_user_check() { secure_socket_.checks_peer_user = true; }
  /// Call it before start_stream.
  void use_unix_socket() { is_unix_socket_ = true; }
  bool is_rejected() const { return is_rejected_; }
  void exempt_from_limits();
  void couple_input(const std::shared_ptr<SocketStream>& destination);

  // These are for SocketMemory.
  /// Continues with the frame that SocketMemory::admit_frame has delayed.
  void resume_input();
  void reset_progress() { has_input_progress_ = has_output_progress_ = false; }
  /// True if a transfer is pending and has not advanced since reset_progress.
  bool is_input_stalled() const;
  bool is_output_stalled() const { return charge_.response_bytes != 0 && !has_output_progress_; }

 private:
  asio::awaitable<Result<void>> establish_connection(asio::ssl::context* tls_context,
                                                     HostResolver* resolver);
  /// Throws the asio::system_error of the last endpoint that failed.
  asio::awaitable<void> connect_socket(std::deque<asio::ip::tcp::endpoint> endpoints);
  void start_read();
  /// Returns the output of destination_ for which reading must pause, or 0.
  size_t get_destination_backlog() const;
  void handle_destination_progress();
  void handle_input(size_t size);
  /// Returns false if the frame of frame_size_ bytes must wait for memory.
  bool allocate_frame();
  void deliver_frame();
  void update_charge();
  /// Returns false, and fails the stream soon, if the peer has let too much output accumulate.
  bool check_output_size();
  /// Moves queued_output_ to full_outputs_.
  void finish_queued_output(SharedBytes shared_suffix);
  void advance_output(size_t size);
  void schedule_write();
  /// Moves the next part of full_outputs_ into active_output_.
  void activate_full_output();
  void write_output();

  /// Calls `operation` with the TLS stream if there is one, and otherwise with the socket.
  template <class Operation>
  void visit_transport(Operation operation) {
    secure_socket_.tls_stream ? operation(*secure_socket_.tls_stream)
                              : operation(secure_socket_.socket);
  }

  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  struct FullOutput {
    size_t get_capacity() const { return bytes.capacity() + shared_suffix.get_size(); }

    std::string bytes;
    SharedBytes shared_suffix;
    size_t copied_suffix_bytes = 0;
  };

  AsioEventLoop& loop_;
  const std::shared_ptr<SocketMemory> memory_;
  SecureSocket secure_socket_;
  const Address peer_address_;
  ConnectionCallbacks callbacks_;
  State state_ = State::kConnecting;
  bool is_rejected_ = false;
  bool is_unix_socket_ = false;
  TimerId handshake_timer_;
  /// NetworkMemoryLimits apply. At first they do to an accepted socket.
  bool is_limited_;
  bool has_input_progress_ = false;
  bool has_output_progress_ = false;
  SocketMemory::Charge charge_;

  /// Small frames are read in bulk and copied out; the rest of a partial frame is read in place.
  std::unique_ptr<char[]> input_buffer_;
  size_t buffered_size_ = 0;
  std::shared_ptr<char[]> frame_;
  size_t frame_size_ = 0;
  size_t frame_filled_size_ = 0;
  /// Not 0 while frame_ is the prefix of an oversized frame.
  size_t oversized_frame_size_ = 0;
  /// The rest of an oversized frame.
  size_t discarded_size_ = 0;
  enum class Admission : uint8_t { kNotRequested, kWaiting, kGranted };
  /// Of the frame at the start of input_buffer_.
  Admission admission_ = Admission::kNotRequested;

  /// See Connection::couple_input.
  std::weak_ptr<SocketStream> source_;
  std::weak_ptr<SocketStream> destination_;
  /// The backlog of destination_ when reading paused, or 0.
  size_t paused_backlog_bytes_ = 0;

  /// The output is unwritten_output_, then full_outputs_, then queued_output_. It has several
  /// buffers so that a long queue is never copied to grow, and shrinks as it is written.
  std::deque<FullOutput> full_outputs_;
  size_t full_output_capacity_ = 0;
  size_t queued_bytes_ = 0;
  /// See Connection::set_withheld_bytes.
  size_t withheld_bytes_ = 0;
  std::string queued_output_;
  std::string active_output_;
  std::string_view unwritten_output_;  ///< A suffix of active_output_.
  bool is_writing_ = false;
};

/// Splits "host:port" or "[IPv6 address]:port".
Result<std::pair<std::string, uint16_t>> split_address(const Address& address);

}  // namespace nyala
