#include "io/rpc/rpc_relay.h"

#include "io/rpc/rpc_frame.h"

namespace nyala {

RpcRelay::RpcRelay(Network& network, Connection& caller, PeerRole caller_role,
                   uint64_t caller_group_id, const Address& target, prometheus::Gauge& active_count,
                   std::function<void()> on_close)
    : active_count_(active_count),
      on_close_(std::move(on_close)),
      target_(network.open_connection(
          target,
          {.on_frame =
               [&caller](const SharedBytes& frame) { caller.send_frame({}, frame.get_view()); },
           .on_close = [this](const Error&) { close_relay(); },
           .on_oversized_frame =
               [&caller](SharedBytes prefix, const Error& error) {
                 send_error_frame(caller, split_header(prefix).call_id, error);
               }})) {
  caller.couple_input(*target_);
  target_->couple_input(caller);
  std::string identity(1, static_cast<char>(caller_role));
  if (caller_group_id != 0) ByteWriter(identity).write_fixed(caller_group_id);
  send_rpc_frame(*target_, {FrameKind::kRelayedRole}, identity);
}

RpcRelay::~RpcRelay() {
  if (is_active_) active_count_.Decrement();
}

void RpcRelay::forward_frame(const SharedBytes& frame) {
  if (!is_active_ && frame.get_view().starts_with(static_cast<char>(FrameKind::kRequest))) {
    is_active_ = true;
    active_count_.Increment();
  }
  target_->send_frame({}, frame.get_view());
}

void RpcRelay::close_relay() { std::exchange(on_close_, nullptr)(); }

}  // namespace nyala
