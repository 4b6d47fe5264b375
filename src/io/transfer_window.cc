#include "io/transfer_window.h"

#include <algorithm>

#include "common/check.h"

namespace nyala {

void TransferWindow::set_size_bytes(size_t size_bytes) {
  if (std::exchange(size_bytes_, size_bytes) < size_bytes) schedule_grants();
}

size_t TransferWindow::take_peak_bytes() {
  // A stream that waits for its own parts also needs a larger window.
  const bool is_limiting = std::ranges::any_of(
      waiting_streams_, [](const TransferStream* stream) { return stream->overdue_count_ == 0; });
  return std::max(std::exchange(peak_bytes_, used_bytes_),
                  is_limiting && size_bytes_ != SIZE_MAX ? size_bytes_ : 0);
}

bool TransferWindow::has_room(size_t size_bytes) const {
  return parts_.empty() || used_bytes_ + size_bytes <= size_bytes_;
}

void TransferWindow::schedule_grants() {
  if (waiting_streams_.empty() || std::exchange(is_grant_scheduled_, true)) return;
  loop_.defer_task([this] { grant_parts(); });
}

void TransferWindow::grant_parts() {
  const MonotonicTime now = loop_.get_monotonic_time();
  while (!parts_.empty() && parts_.front().start_time + kMaxPartTime <= now) {
    const Part& part = parts_.front();
    part.stream->parts_.pop_front();
    ++part.stream->overdue_count_;
    part.stream->used_bytes_ -= part.size_bytes;
    used_bytes_ -= part.size_bytes;
    parts_.pop_front();
  }
  // A callback may add and remove streams, so each search starts at the front.
  while (true) {
    const auto next = std::ranges::find_if(waiting_streams_, &TransferStream::may_start_part);
    if (next == waiting_streams_.end() || !has_room((*next)->requested_bytes_)) break;
    TransferStream& stream = **next;
    waiting_streams_.erase(next);
    stream.parts_.push_back(parts_.insert(parts_.end(), {&stream, stream.requested_bytes_, now}));
    stream.used_bytes_ += stream.requested_bytes_;
    used_bytes_ += stream.requested_bytes_;
    started_bytes_ += stream.requested_bytes_;
    peak_bytes_ = std::max(peak_bytes_, used_bytes_);
    std::exchange(stream.on_granted_, nullptr)();
  }
  is_grant_scheduled_ = false;
  if (expiry_timer_ || parts_.empty()) return;
  expiry_timer_ = loop_.start_timer(parts_.front().start_time + kMaxPartTime - now, [this] {
    expiry_timer_ = {};
    if (!std::exchange(is_grant_scheduled_, true)) grant_parts();
  });
}

TransferStream::~TransferStream() {
  if (is_waiting()) window_.waiting_streams_.remove(this);
  overdue_count_ = 0;
  while (!parts_.empty()) finish_part();
}

void TransferStream::request_part(size_t size_bytes, Task on_granted) {
  NYALA_CHECK(!is_waiting(), "requested_bytes={}", requested_bytes_);
  requested_bytes_ = size_bytes;
  on_granted_ = std::move(on_granted);
  window_.waiting_streams_.push_back(this);
  window_.schedule_grants();
}

void TransferStream::finish_part() {
  if (overdue_count_ != 0) {
    --overdue_count_;
  } else {
    NYALA_CHECK(!parts_.empty(), "the stream has no part in flight");
    used_bytes_ -= parts_.front()->size_bytes;
    window_.used_bytes_ -= parts_.front()->size_bytes;
    window_.parts_.erase(parts_.front());
    parts_.pop_front();
  }
  window_.schedule_grants();
}

bool TransferStream::may_start_part() const {
  return overdue_count_ == 0 &&
         (parts_.empty() || used_bytes_ + requested_bytes_ <= window_.size_bytes_ / 2);
}

}  // namespace nyala
