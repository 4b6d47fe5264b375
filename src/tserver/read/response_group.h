// Lets the responses to the requests of one packet return in one packet.
#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "io/rpc.h"

namespace nyala {

/// Reads that have arrived together on one connection, as those of a client's round do. A small
/// response waits briefly for the others, because a packet costs both machines about as much as
/// such a read. See journal/design/portal-loads.md. Thread ownership: the event loop.
class ResponseGroup : public std::enable_shared_from_this<ResponseGroup> {
 public:
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(2);

  /// Adds a read to `group`, which may be null, or replaces that by a new one with the read.
  static void add_read(std::shared_ptr<ResponseGroup>& group, EventLoop& loop,
                       const RpcResponder& responder);

  ResponseGroup(EventLoop& loop, RpcResponder responder)
      : loop_(loop), first_responder_(std::move(responder)) {}

  /// Each read ends with one of these two. The second is for one that sends its own.
  void send_response(const RpcResponder& responder, SharedBytes response);
  void remove_read();

 private:
  void send_held_responses();

  EventLoop& loop_;
  const RpcResponder first_responder_;
  const MonotonicTime start_time_ = loop_.get_monotonic_time();
  size_t running_count_ = 0;
  std::vector<std::pair<RpcResponder, SharedBytes>> held_responses_;
  TimerId timer_;
};

}  // namespace nyala
