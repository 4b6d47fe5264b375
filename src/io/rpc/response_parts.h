// Sends a large response as a sequence of frames, with flow control, and reassembles it. Internal
// to src/io. See journal/design/response-parts.md.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "common/feature.h"
#include "io/rpc.h"
#include "io/rpc/rpc_frame.h"
#include "io/transfer_window.h"

namespace nyala {

inline constexpr Feature kResponsePartsFeature{.version = 7, .name = "responses in parts"};

/// The large responses of one connection. The caller confirms each part, and only a window of parts
/// is unconfirmed. So any other frame waits for at most that window, in all buffers of the path,
/// and neither end copies more in one step.
///
/// A background response starts with an empty part, which *offers* it. Each further part follows
/// all normal ones, and needs a grant from the caller's TransferWindow and room in the server's.
/// Thread ownership: the event loop.
class ResponseSender {
 public:
  static constexpr size_t kPartBytes = 128 << 10;
  static constexpr size_t kMinWindowPartCount = 4;
  /// While background responses wait, an offer is repeated this often, which shows each end that
  /// the other has not stalled.
  static constexpr Duration kOfferInterval = std::chrono::milliseconds(200);

  /// A smaller response is one frame.
  static size_t get_min_divided_bytes(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kNormal ? 2 * kPartBytes : TransferWindow::kPartBytes / 2;
  }

  ResponseSender(EventLoop& loop, TransferWindow& window, Connection& connection)
      : loop_(loop), connection_(connection), background_stream_(window) {}
  ResponseSender(const ResponseSender&) = delete;
  ~ResponseSender();

  /// `header` is that of the undivided response. Requires that `response` is not empty.
  /// `part_bytes` applies to a normal response.
  void add_response(FrameHeader header, SharedBytes response, TrafficClass traffic_class,
                    size_t part_bytes);
  /// Drops the unsent parts of the call's response, if there are any.
  void cancel_response(uint64_t call_id);
  /// Returns false if no part is unconfirmed.
  bool handle_receipt();
  /// Allows one more part of the call's response, if that is an unfinished background response.
  void handle_grant(uint64_t call_id);

 private:
  struct Response {
    FrameHeader header;
    SharedBytes bytes;
    size_t part_bytes = 0;
    size_t sent_bytes = 0;
    /// Of a background response: the grants that it has not used.
    size_t grant_count = 0;
  };
  struct SentPart {
    MonotonicTime send_time;
    size_t size_bytes = 0;
    /// It is in flight in background_stream_.
    bool is_background = false;
  };
  using ResponseMap = std::multimap<uint64_t, Response>;

  size_t get_window_bytes() const;
  ResponseMap::iterator find_granted_response();
  void send_parts();
  void send_background_part();
  void send_part(ResponseMap& responses, ResponseMap::iterator entry);
  void send_offer(const Response& response);
  void start_offer_timer();

  EventLoop& loop_;
  Connection& connection_;
  /// Both are by sent_bytes_ at their arrival plus their size. So a smaller response overtakes a
  /// larger one, but not indefinitely.
  ResponseMap responses_;
  ResponseMap background_responses_;
  /// The sum of their whole sizes, since each is one allocation.
  size_t retained_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::deque<SentPart> unconfirmed_parts_;
  size_t unconfirmed_bytes_ = 0;
  Duration min_round_trip_time_ = Duration::max();
  TransferStream background_stream_;
  TimerId offer_timer_;
};

/// The parts of one response that have arrived. Thread ownership: the event loop.
class ResponseAssembler {
 public:
  /// `window` and `connection` must outlive it.
  ResponseAssembler(TransferWindow& window, Connection& connection)
      : window_(window), connection_(connection) {}

  /// Returns false if `part` contradicts `header` or the earlier parts. After an offer, it grants
  /// the other parts as the window allows.
  bool add_part(const FrameHeader& header, std::string_view part);
  bool is_background() const { return stream_.has_value(); }
  bool is_complete() const { return filled_bytes_ == size_bytes_; }
  /// Requires is_complete.
  SharedBytes get_response() const { return {buffer_, {buffer_.get(), size_bytes_}}; }

 private:
  void request_part(uint64_t call_id);

  TransferWindow& window_;
  Connection& connection_;
  std::shared_ptr<char[]> buffer_;
  size_t size_bytes_ = 0;
  size_t filled_bytes_ = 0;
  /// These two are for a background response.
  std::optional<TransferStream> stream_;
  size_t granted_bytes_ = 0;
};

}  // namespace nyala
