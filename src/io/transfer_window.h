// Bounds the bytes that a process's background transfers have in flight, over all its links.
#pragma once

#include <deque>
#include <list>
#include <utility>

#include "io/event_loop.h"

namespace nyala {

class TransferStream;

/// The queues of a machine's link hold the sum of what its connections have in flight, so one
/// window covers them all. Its streams take turns. Thread ownership: the event loop.
class TransferWindow {
 public:
  /// The unit of a background transfer. Smaller ones cost more than they save on virtual machines,
  /// whose cost is per message.
  static constexpr size_t kPartBytes = 64 << 10;
  /// An older part is *overdue*. It no longer counts, so that a slow peer cannot hold the window,
  /// and its stream gets no further one.
  static constexpr Duration kMaxPartTime = std::chrono::milliseconds(50);

  explicit TransferWindow(EventLoop& loop) : loop_(loop) {}
  TransferWindow(const TransferWindow&) = delete;

  /// The default is unlimited. One part may be in flight, whatever its size.
  void set_size_bytes(size_t size_bytes);
  /// Returns the most bytes that were in flight since the previous call.
  size_t take_peak_bytes();
  /// Returns the bytes of the parts that have started since the previous call.
  size_t take_started_bytes() { return std::exchange(started_bytes_, 0); }

 private:
  friend class TransferStream;

  struct Part {
    TransferStream* stream = nullptr;
    size_t size_bytes = 0;
    MonotonicTime start_time;
  };

  bool has_room(size_t size_bytes) const;
  /// Starts the parts that fit, in a later task.
  void schedule_grants();
  void grant_parts();

  EventLoop& loop_;
  size_t size_bytes_ = SIZE_MAX;
  /// In order of their start. None is overdue.
  std::list<Part> parts_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
  size_t started_bytes_ = 0;
  std::list<TransferStream*> waiting_streams_;
  bool is_grant_scheduled_ = false;
  TimerId expiry_timer_;
};

/// A sequence of parts to or from one peer, which end in the order of their starts. It uses at most
/// half of the window, or one part. Thread ownership: the event loop.
class TransferStream {
 public:
  /// `window` must outlive it.
  explicit TransferStream(TransferWindow& window) : window_(window) {}
  TransferStream(const TransferStream&) = delete;
  /// Ends its parts, and drops a pending request.
  ~TransferStream();

  /// `on_granted` runs in a later task, once the part counts as in flight. Requires !is_waiting().
  void request_part(size_t size_bytes, Task on_granted);
  bool is_waiting() const { return on_granted_ != nullptr; }
  /// Ends the oldest part. Requires that there is one.
  void finish_part();

 private:
  friend class TransferWindow;

  bool may_start_part() const;

  TransferWindow& window_;
  size_t requested_bytes_ = 0;
  Task on_granted_;
  /// The overdue parts precede `parts_`.
  size_t overdue_count_ = 0;
  std::deque<std::list<TransferWindow::Part>::iterator> parts_;
  size_t used_bytes_ = 0;
};

}  // namespace nyala
