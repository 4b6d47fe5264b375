// Sends a large response as a sequence of frames, with flow control, and reassembles it. Internal
// to src/io. See journal/design/response-parts.md.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "common/feature.h"
#include "io/rpc.h"
#include "io/rpc/background_window.h"
#include "io/rpc/rpc_frame.h"

namespace nyala {

inline constexpr Feature kResponsePartsFeature{.version = 7, .name = "responses in parts"};

/// The large responses of one connection. The caller confirms each part, and only a window of parts
/// is unconfirmed. So any other frame waits for at most that window, in all buffers of the path,
/// and neither end copies more in one step. Background responses follow all others, within a
/// BackgroundWindow. Thread ownership: the event loop.
class ResponseSender {
 public:
  static constexpr size_t kPartBytes = 128 << 10;
  static constexpr size_t kMinWindowPartCount = 4;
  /// A background response then becomes a normal one, so that it neither starves nor times out.
  static constexpr Duration kMaxBackgroundTime = std::chrono::seconds(2);

  /// A smaller response is one frame.
  static size_t get_min_divided_bytes(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kNormal ? 2 * kPartBytes
                                                  : BackgroundWindow::kMinSizeBytes;
  }

  ResponseSender(EventLoop& loop, Connection& connection) : loop_(loop), connection_(connection) {}

  /// `header` is that of the undivided response. Requires that `response` is not empty.
  void add_response(FrameHeader header, SharedBytes response, TrafficClass traffic_class,
                    size_t part_bytes);
  /// Drops the unsent parts of the call's response, if there are any.
  void cancel_response(uint64_t call_id);
  /// Returns false if no part is unconfirmed.
  bool handle_receipt();

 private:
  struct Response {
    FrameHeader header;
    SharedBytes bytes;
    size_t part_bytes = 0;
    /// It is a background response until then.
    MonotonicTime promotion_time;
    size_t sent_bytes = 0;
  };
  struct SentPart {
    MonotonicTime send_time;
    size_t size_bytes = 0;
    bool is_background = false;
  };
  using ResponseMap = std::multimap<uint64_t, Response>;

  size_t get_window_bytes() const;
  void send_parts();
  void send_part(ResponseMap::iterator entry, bool is_background);

  EventLoop& loop_;
  Connection& connection_;
  /// By sent_bytes_ at their arrival plus their size. So a smaller response overtakes a larger one,
  /// but not indefinitely.
  ResponseMap responses_;
  /// The sum of their whole sizes, since each is one allocation.
  size_t retained_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::deque<SentPart> unconfirmed_parts_;
  size_t unconfirmed_bytes_ = 0;
  Duration min_round_trip_time_ = Duration::max();
  BackgroundWindow background_window_;
};

/// The parts of one response that have arrived.
class ResponseAssembler {
 public:
  /// Returns false if `part` contradicts `header` or the earlier parts.
  bool add_part(const FrameHeader& header, std::string_view part);
  bool is_complete() const { return filled_bytes_ == size_bytes_; }
  /// Requires is_complete.
  SharedBytes get_response() const { return {buffer_, {buffer_.get(), size_bytes_}}; }

 private:
  std::shared_ptr<char[]> buffer_;
  size_t size_bytes_ = 0;
  size_t filled_bytes_ = 0;
};

}  // namespace nyala
