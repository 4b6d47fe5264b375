// The buffers of one process's sockets, and their limits. Internal to src/io.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <limits>
#include <memory>

#include "io/event_loop.h"
#include "io/network.h"

namespace nyala {

class SocketStream;

/// Implements Network::limit_memory. Clients that send large frames wait for their turn, in order.
/// While a share is exhausted, the clients that hold part of it and transfer nothing are
/// disconnected. Thread ownership: the event loop.
class SocketMemory : public std::enable_shared_from_this<SocketMemory> {
 public:
  explicit SocketMemory(EventLoop& loop) : loop_(loop) {}

  void set_limits(const NetworkMemoryLimits& limits) { limits_ = limits; }
  NetworkMemoryUsage get_usage() const { return usage_; }
  bool has_connection_capacity() const { return connection_bytes_ < limits_.connection_bytes; }
  /// True if an idle stream should keep its output buffers for reuse.
  bool has_spare_capacity() const { return usage_.total_bytes < limits_.connection_bytes / 4; }
  size_t get_max_request_bytes() const { return limits_.max_request_bytes; }

  /// The memory of one stream.
  struct Charge {
    /// What it needs while it is idle.
    size_t connection_bytes = 0;
    /// Every other buffer.
    size_t buffer_bytes = 0;
    /// The parts of buffer_bytes that hold a client's partial frame and its unsent output.
    size_t request_bytes = 0;
    size_t response_bytes = 0;
  };
  void update_charge(SocketStream& stream, const Charge& previous, const Charge& current);
  /// Returns true if `stream` may allocate a frame now. Otherwise SocketStream::resume_input runs
  /// when it may.
  bool admit_frame(const std::shared_ptr<SocketStream>& stream, size_t frame_bytes);

 private:
  struct WaitingFrame {
    std::weak_ptr<SocketStream> stream;
    size_t frame_bytes = 0;
  };

  bool has_request_capacity(size_t frame_bytes) const;
  void schedule_admission();
  void schedule_stall_check();
  void start_stall_timer(size_t tick_count);
  void close_stalled_streams();

  EventLoop& loop_;
  NetworkMemoryLimits limits_;
  NetworkMemoryUsage usage_;
  size_t connection_bytes_ = 0;
  size_t request_bytes_ = 0;
  /// The streams with request_bytes or response_bytes.
  absl::flat_hash_set<SocketStream*> busy_streams_;
  std::deque<WaitingFrame> waiting_frames_;
  bool is_admission_scheduled_ = false;
  bool is_stall_check_scheduled_ = false;
};

}  // namespace nyala
