#include "io/rpc_relay.h"

#include "io/rpc_frame.h"

namespace nyala {
namespace {

/// A relay cannot slow a sender, so it disconnects when this much waits for the receiver.
constexpr size_t kMaxQueuedBytes = 64 << 20;

}  // namespace

RpcRelay::RpcRelay(Network& network, Connection& caller, PeerRole caller_role,
                   const Address& target, prometheus::Gauge& active_count,
                   std::function<void()> on_close)
    : active_count_(active_count),
      on_close_(std::move(on_close)),
      target_(network.open_connection(
          target,
          {.on_frame = [this, &caller](const SharedBytes& frame) { send_frame(caller, frame); },
           .on_close = [this](const Error&) { close_relay(); }})) {
  const char role = static_cast<char>(caller_role);
  send_rpc_frame(*target_, {FrameKind::kRelayedRole}, {&role, 1});
}

RpcRelay::~RpcRelay() {
  if (is_active_) active_count_.Decrement();
}

void RpcRelay::forward_frame(const SharedBytes& frame) {
  if (!is_active_ && frame.get_view().starts_with(static_cast<char>(FrameKind::kRequest))) {
    is_active_ = true;
    active_count_.Increment();
  }
  send_frame(*target_, frame);
}

void RpcRelay::send_frame(Connection& destination, const SharedBytes& frame) {
  if (destination.get_queued_bytes() > kMaxQueuedBytes) return close_relay();
  destination.send_frame({}, frame.get_view());
}

void RpcRelay::close_relay() { std::exchange(on_close_, nullptr)(); }

}  // namespace nyala
