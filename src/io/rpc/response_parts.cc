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

void ResponseSender::add_response(FrameHeader header, SharedBytes response, size_t part_bytes) {
  const size_t size_bytes = response.get_size();
  header.kind = FrameKind::kResponsePart;
  header.fence = size_bytes;
  retained_bytes_ += size_bytes;
  responses_.emplace(sent_bytes_ + size_bytes, Response{header, std::move(response), part_bytes});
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
  if (send_times_.empty()) return false;
  min_round_trip_time_ =
      std::min(min_round_trip_time_, loop_.get_monotonic_time() - send_times_.front());
  send_times_.pop_front();
  send_parts();
  return true;
}

size_t ResponseSender::get_window_part_count() const {
  if (min_round_trip_time_ == Duration::max()) return kMinWindowPartCount;
  return std::clamp<size_t>(min_round_trip_time_ / kPartInterval, kMinWindowPartCount,
                            kMaxWindowPartCount);
}

void ResponseSender::send_parts() {
  while (!responses_.empty() && send_times_.size() < get_window_part_count()) {
    Response& response = responses_.begin()->second;
    const std::string_view part =
        response.bytes.get_view().substr(response.sent_bytes, response.part_bytes);
    send_rpc_frame(connection_, response.header, part);
    send_times_.push_back(loop_.get_monotonic_time());
    sent_bytes_ += part.size();
    response.sent_bytes += part.size();
    if (response.sent_bytes < response.bytes.get_size()) continue;
    retained_bytes_ -= response.sent_bytes;
    responses_.erase(responses_.begin());
  }
  connection_.set_withheld_bytes(retained_bytes_);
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
