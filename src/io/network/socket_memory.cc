#include "io/network/socket_memory.h"

#include <vector>

#include "io/network/socket_stream.h"

namespace nyala {
namespace {

/// A stream is stalled if it transfers nothing during these consecutive timers. With a single
/// timer, a pause of the whole machine would count against its clients.
constexpr size_t kStallTickCount = 5;
constexpr Duration kStallTickInterval = std::chrono::milliseconds(100);

bool is_busy(const SocketMemory::Charge& charge) {
  return charge.request_bytes != 0 || charge.response_bytes != 0;
}

}  // namespace

void SocketMemory::update_charge(SocketStream& stream, const Charge& previous,
                                 const Charge& current) {
  connection_bytes_ += current.connection_bytes - previous.connection_bytes;
  request_bytes_ += current.request_bytes - previous.request_bytes;
  usage_.response_bytes += current.response_bytes - previous.response_bytes;
  usage_.total_bytes += current.connection_bytes + current.buffer_bytes -
                        previous.connection_bytes - previous.buffer_bytes;
  if (is_busy(current) && !is_busy(previous)) busy_streams_.insert(&stream);
  if (is_busy(previous) && !is_busy(current)) busy_streams_.erase(&stream);
  if (current.request_bytes < previous.request_bytes) schedule_admission();
  if (current.response_bytes > previous.response_bytes) schedule_stall_check();
}

bool SocketMemory::has_request_capacity(size_t frame_bytes) const {
  return request_bytes_ == 0 || request_bytes_ + frame_bytes <= limits_.request_bytes;
}

bool SocketMemory::admit_frame(const std::shared_ptr<SocketStream>& stream, size_t frame_bytes) {
  if (waiting_frames_.empty() && has_request_capacity(frame_bytes)) return true;
  waiting_frames_.push_back({stream, frame_bytes});
  schedule_stall_check();
  return false;
}

void SocketMemory::schedule_admission() {
  if (waiting_frames_.empty() || std::exchange(is_admission_scheduled_, true)) return;
  loop_.post_task([this, self = shared_from_this()] {
    is_admission_scheduled_ = false;
    while (!waiting_frames_.empty() && has_request_capacity(waiting_frames_.front().frame_bytes)) {
      const std::shared_ptr<SocketStream> stream = waiting_frames_.front().stream.lock();
      waiting_frames_.pop_front();
      if (stream) stream->resume_input();
    }
  });
}

void SocketMemory::schedule_stall_check() {
  const bool is_exhausted =
      !waiting_frames_.empty() || usage_.response_bytes > limits_.response_bytes;
  if (!is_exhausted || std::exchange(is_stall_check_scheduled_, true)) return;
  for (SocketStream* stream : busy_streams_) stream->reset_progress();
  start_stall_timer(kStallTickCount);
}

void SocketMemory::start_stall_timer(size_t tick_count) {
  loop_.start_timer(kStallTickInterval, [this, self = shared_from_this(), tick_count] {
    if (tick_count > 1) return start_stall_timer(tick_count - 1);
    close_stalled_streams();
    is_stall_check_scheduled_ = false;
    schedule_stall_check();
  });
}

void SocketMemory::close_stalled_streams() {
  std::vector<std::shared_ptr<SocketStream>> streams;
  for (SocketStream* stream : busy_streams_) streams.push_back(stream->shared_from_this());
  for (const std::shared_ptr<SocketStream>& stream : streams) {
    const bool blocks_requests = !waiting_frames_.empty() && stream->is_input_stalled();
    const bool blocks_responses =
        usage_.response_bytes > limits_.response_bytes && stream->is_output_stalled();
    if (blocks_requests || blocks_responses) {
      stream->fail_stream({ErrorCode::kConnectionLost, "the client has stalled"});
    }
  }
}

}  // namespace nyala
