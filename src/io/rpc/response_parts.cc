#include "io/rpc/response_parts.h"

#include <algorithm>

#include "common/limits.h"

namespace nyala {
namespace {

/// The window grows with the path's delay, so that a connection can always carry a part in this
/// time, which is about 500 MB/s.
constexpr Duration kPartInterval = std::chrono::microseconds(250);
constexpr size_t kMaxWindowPartCount = 128;

size_t get_background_part_bytes(size_t remaining_bytes) {
  return std::min(remaining_bytes, TransferWindow::kPartBytes);
}

}  // namespace

ResponseSender::~ResponseSender() {
  if (offer_timer_) loop_.cancel_timer(offer_timer_);
}

void ResponseSender::add_response(FrameHeader header, SharedBytes response,
                                  TrafficClass traffic_class, size_t part_bytes) {
  const size_t size_bytes = response.get_size();
  header.kind = FrameKind::kResponsePart;
  header.fence = size_bytes;
  retained_bytes_ += size_bytes;
  const uint64_t rank = sent_bytes_ + size_bytes;
  if (traffic_class == TrafficClass::kNormal) {
    responses_.emplace(rank, Response{header, std::move(response), part_bytes});
  } else {
    const auto entry = background_responses_.emplace(
        rank, Response{header, std::move(response), TransferWindow::kPartBytes});
    send_offer(entry->second);
    start_offer_timer();
  }
  send_parts();
}

void ResponseSender::cancel_response(uint64_t call_id) {
  for (ResponseMap* responses : {&responses_, &background_responses_}) {
    std::erase_if(*responses, [&](const auto& entry) {
      if (entry.second.header.call_id != call_id) return false;
      retained_bytes_ -= entry.second.bytes.get_size();
      return true;
    });
  }
  connection_.set_withheld_bytes(retained_bytes_);
}

bool ResponseSender::handle_receipt() {
  if (unconfirmed_parts_.empty()) return false;
  const SentPart part = unconfirmed_parts_.front();
  unconfirmed_parts_.pop_front();
  unconfirmed_bytes_ -= part.size_bytes;
  min_round_trip_time_ =
      std::min(min_round_trip_time_, loop_.get_monotonic_time() - part.send_time);
  if (part.is_background) background_stream_.finish_part();
  send_parts();
  return true;
}

void ResponseSender::handle_grant(uint64_t call_id) {
  for (auto& [rank, response] : background_responses_) {
    if (response.header.call_id == call_id) ++response.grant_count;
  }
  send_parts();
}

size_t ResponseSender::get_window_bytes() const {
  if (min_round_trip_time_ == Duration::max()) return kMinWindowPartCount * kPartBytes;
  return kPartBytes * std::clamp<size_t>(min_round_trip_time_ / kPartInterval, kMinWindowPartCount,
                                         kMaxWindowPartCount);
}

ResponseSender::ResponseMap::iterator ResponseSender::find_granted_response() {
  return std::ranges::find_if(background_responses_,
                              [](const auto& entry) { return entry.second.grant_count != 0; });
}

void ResponseSender::send_parts() {
  while (!responses_.empty() && unconfirmed_bytes_ < get_window_bytes()) {
    send_part(responses_, responses_.begin());
  }
  connection_.set_withheld_bytes(retained_bytes_);
  if (unconfirmed_bytes_ >= get_window_bytes() || background_stream_.is_waiting() ||
      find_granted_response() == background_responses_.end()) {
    return;
  }
  background_stream_.request_part(TransferWindow::kPartBytes, [this] { send_background_part(); });
}

void ResponseSender::send_background_part() {
  if (const auto entry = find_granted_response(); entry != background_responses_.end()) {
    --entry->second.grant_count;
    send_part(background_responses_, entry);
    unconfirmed_parts_.back().is_background = true;
  } else {
    // Its response was cancelled.
    background_stream_.finish_part();
  }
  send_parts();
}

void ResponseSender::send_part(ResponseMap& responses, ResponseMap::iterator entry) {
  Response& response = entry->second;
  const std::string_view part =
      response.bytes.get_view().substr(response.sent_bytes, response.part_bytes);
  send_rpc_frame(connection_, response.header, part);
  unconfirmed_parts_.push_back({loop_.get_monotonic_time(), part.size()});
  unconfirmed_bytes_ += part.size();
  sent_bytes_ += part.size();
  response.sent_bytes += part.size();
  if (response.sent_bytes < response.bytes.get_size()) return;
  retained_bytes_ -= response.sent_bytes;
  responses.erase(entry);
}

void ResponseSender::send_offer(const Response& response) {
  send_rpc_frame(connection_, response.header, {});
  unconfirmed_parts_.push_back({loop_.get_monotonic_time()});
}

void ResponseSender::start_offer_timer() {
  if (offer_timer_) return;
  offer_timer_ = loop_.start_timer(kOfferInterval, [this] {
    offer_timer_ = {};
    if (background_responses_.empty()) return;
    if (unconfirmed_parts_.empty()) send_offer(background_responses_.begin()->second);
    start_offer_timer();
  });
}

bool ResponseAssembler::add_part(const FrameHeader& header, std::string_view part) {
  if (!buffer_) {
    if (header.fence > kMaxMessageBytes) return false;
    size_bytes_ = header.fence;
    buffer_ = std::make_shared_for_overwrite<char[]>(size_bytes_);
    if (part.empty()) {
      stream_.emplace(window_);
      request_part(header.call_id);
    }
  }
  if (header.fence != size_bytes_ || part.size() > size_bytes_ - filled_bytes_) return false;
  if (stream_ && !part.empty()) {
    if (filled_bytes_ == granted_bytes_ ||
        part.size() != get_background_part_bytes(size_bytes_ - filled_bytes_)) {
      return false;
    }
    stream_->finish_part();
  }
  filled_bytes_ += part.copy(buffer_.get() + filled_bytes_, part.size());
  return true;
}

void ResponseAssembler::request_part(uint64_t call_id) {
  const size_t part_bytes = get_background_part_bytes(size_bytes_ - granted_bytes_);
  if (part_bytes == 0) return;
  stream_->request_part(part_bytes, [=, this] {
    granted_bytes_ += part_bytes;
    send_rpc_frame(connection_, {FrameKind::kPartGrant, 0, call_id}, {});
    request_part(call_id);
  });
}

}  // namespace nyala
