#include "tserver/read/response_group.h"

namespace nyala {
namespace {

/// The handlers of the requests of one packet run within this time.
constexpr Duration kMaxArrivalInterval = std::chrono::microseconds(500);
/// A larger response fills a packet by itself.
constexpr size_t kMaxHeldBytes = 32 << 10;

}  // namespace

void ResponseGroup::add_read(std::shared_ptr<ResponseGroup>& group, EventLoop& loop,
                             const RpcResponder& responder) {
  if (group == nullptr || loop.get_monotonic_time() > group->start_time_ + kMaxArrivalInterval ||
      !responder.has_same_connection(group->first_responder_)) {
    group = std::make_shared<ResponseGroup>(loop, responder);
  }
  ++group->running_count_;
}

void ResponseGroup::send_response(const RpcResponder& responder, SharedBytes response) {
  const bool is_large = response.get_size() > kMaxHeldBytes;
  held_responses_.emplace_back(responder, std::move(response));
  if (--running_count_ == 0 || is_large) return send_held_responses();
  if (timer_) return;
  timer_ = loop_.start_timer(kMaxDelay, [group = weak_from_this()] {
    if (const std::shared_ptr<ResponseGroup> self = group.lock()) self->send_held_responses();
  });
}

void ResponseGroup::remove_read() {
  if (--running_count_ == 0) send_held_responses();
}

void ResponseGroup::send_held_responses() {
  if (timer_) loop_.cancel_timer(std::exchange(timer_, {}));
  for (const auto& [responder, response] : std::exchange(held_responses_, {}))
    responder.send_shared_response(response);
}

}  // namespace nyala
