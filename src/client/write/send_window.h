// The bytes of bulk writes that one client may have in flight to one server.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "common/ids.h"

namespace nyala::client_internal {

/// Grows until writes queue on the server, and shrinks when they do. So the queue stays short for
/// any number of loaders, and no write is sent twice because its call has timed out. Performs no
/// I/O and reads no clock.
class SendWindow {
 public:
  static constexpr size_t kMinBytes = 64 << 10;
  static constexpr size_t kMaxBytes = 16 << 20;
  /// For writes that are answered after their commit.
  static constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(100);

  SendWindow() = default;
  /// `max_queue_delay` is the latency that is tolerated in addition to 5/4 of the lowest one.
  explicit SendWindow(Duration max_queue_delay) : max_queue_delay_(max_queue_delay) {}

  /// A write may exceed the remaining capacity.
  bool has_capacity() const { return in_flight_bytes_ < size_bytes_; }
  size_t get_size_bytes() const { return size_bytes_; }

  void start_write(size_t write_bytes) { in_flight_bytes_ += write_bytes; }

  void finish_write(size_t write_bytes, MonotonicTime start_time, MonotonicTime now) {
    in_flight_bytes_ -= write_bytes;
    min_latency_ = std::min(min_latency_, now - start_time);
    // An earlier write says nothing about the present size.
    if (start_time < last_decrease_time_) return;
    if (now - start_time > min_latency_ * 5 / 4 + max_queue_delay_) {
      size_bytes_ = doubling_limit_bytes_ = std::max(kMinBytes, size_bytes_ * 2 / 3);
      last_decrease_time_ = now;
      return;
    }
    // Per round trip, it doubles until the first decrease, and then grows by kMinBytes.
    const size_t increase_bytes =
        size_bytes_ < doubling_limit_bytes_ ? write_bytes : kMinBytes * write_bytes / size_bytes_;
    size_bytes_ = std::min(kMaxBytes, size_bytes_ + increase_bytes);
  }

 private:
  Duration max_queue_delay_ = kMaxQueueDelay;
  size_t size_bytes_ = kMinBytes;
  size_t doubling_limit_bytes_ = kMaxBytes;
  size_t in_flight_bytes_ = 0;
  Duration min_latency_ = Duration::max();
  MonotonicTime last_decrease_time_ = MonotonicTime::min();
};

}  // namespace nyala::client_internal
