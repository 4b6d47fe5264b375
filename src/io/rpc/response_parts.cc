#include "io/rpc/response_parts.h"

#include <algorithm>

#include "common/limits.h"

namespace nyala {
namespace {

/// The window grows with the path's delay, so that a connection can always carry a part in this
/// time, which is about 500 MB/s.
constexpr Duration kPartInterval = std::chrono::microseconds(250);
constexpr size_t kMaxWindowPartCount = 128;

}  // namespace

void ResponseSender::add_response(FrameHeader header, SharedBytes response,
                                  TrafficClass traffic_class, size_t part_bytes) {
  const size_t size_bytes = response.get_size();
  header.kind = FrameKind::kResponsePart;
  header.fence = size_bytes;
  retained_bytes_ += size_bytes;
  const MonotonicTime promotion_time = traffic_class == TrafficClass::kNormal
                                           ? MonotonicTime::min()
                                           : loop_.get_monotonic_time() + kMaxBackgroundTime;
  responses_.emplace(sent_bytes_ + size_bytes,
                     Response{header, std::move(response), part_bytes, promotion_time});
  send_parts();
}

void ResponseSender::cancel_response(uint64_t call_id) {
  const auto found = std::ranges::find_if(
      responses_, [&](const auto& entry) { return entry.second.header.call_id == call_id; });
  if (found == responses_.end()) return;
  retained_bytes_ -= found->second.bytes.get_size();
  responses_.erase(found);
  connection_.set_withheld_bytes(retained_bytes_);
}

bool ResponseSender::handle_receipt() {
  if (unconfirmed_parts_.empty()) return false;
  const SentPart part = unconfirmed_parts_.front();
  unconfirmed_parts_.pop_front();
  unconfirmed_bytes_ -= part.size_bytes;
  const Duration round_trip_time = loop_.get_monotonic_time() - part.send_time;
  min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time);
  if (part.is_background)
    background_window_.record_receipt(part.size_bytes, round_trip_time, get_window_bytes());
  send_parts();
  return true;
}

size_t ResponseSender::get_window_bytes() const {
  if (min_round_trip_time_ == Duration::max()) return kMinWindowPartCount * kPartBytes;
  return kPartBytes * std::clamp<size_t>(min_round_trip_time_ / kPartInterval, kMinWindowPartCount,
                                         kMaxWindowPartCount);
}

void ResponseSender::send_parts() {
  const MonotonicTime now = loop_.get_monotonic_time();
  while (!responses_.empty() && unconfirmed_bytes_ < get_window_bytes()) {
    const auto normal = std::ranges::find_if(
        responses_, [&](const auto& entry) { return entry.second.promotion_time <= now; });
    if (normal != responses_.end()) {
      send_part(normal, /*is_background=*/false);
    } else if (unconfirmed_bytes_ + BackgroundWindow::kMinSizeBytes <=
               background_window_.get_size_bytes()) {
      send_part(responses_.begin(), /*is_background=*/true);
    } else {
      break;
    }
  }
  connection_.set_withheld_bytes(retained_bytes_);
}

void ResponseSender::send_part(ResponseMap::iterator entry, bool is_background) {
  Response& response = entry->second;
  const std::string_view part = response.bytes.get_view().substr(
      response.sent_bytes,
      std::min(response.part_bytes, is_background
                                        ? background_window_.get_size_bytes() - unconfirmed_bytes_
                                        : SIZE_MAX));
  send_rpc_frame(connection_, response.header, part);
  unconfirmed_parts_.push_back({loop_.get_monotonic_time(), part.size(), is_background});
  unconfirmed_bytes_ += part.size();
  sent_bytes_ += part.size();
  response.sent_bytes += part.size();
  if (response.sent_bytes < response.bytes.get_size()) return;
  retained_bytes_ -= response.sent_bytes;
  responses_.erase(entry);
}

bool ResponseAssembler::add_part(const FrameHeader& header, std::string_view part) {
  if (!buffer_) {
    if (header.fence > kMaxMessageBytes) return false;
    size_bytes_ = header.fence;
    buffer_ = std::make_shared_for_overwrite<char[]>(size_bytes_);
  }
  if (header.fence != size_bytes_ || part.size() > size_bytes_ - filled_bytes_) return false;
  filled_bytes_ += part.copy(buffer_.get() + filled_bytes_, part.size());
  return true;
}

}  // namespace nyala
