// Joins an accepted RPC connection to a new connection to another server. Internal to src/io.
#pragma once

#include "common/process/metrics.h"
#include "io/network.h"

namespace nyala {

/// Frames pass unchanged and in order, so the two ends keep the guarantees of one connection.
/// Thread ownership: the event loop.
class RpcRelay {
 public:
  /// `on_close` runs if the connection to `target` ends. It must destroy this object and `caller`.
  /// `active_count` includes this relay once it has carried a request.
  RpcRelay(Network& network, Connection& caller, PeerRole caller_role, uint64_t caller_group_id,
           const Address& target, prometheus::Gauge& active_count, std::function<void()> on_close);
  ~RpcRelay();

  /// Takes a frame from the caller.
  void forward_frame(const SharedBytes& frame);

 private:
  void close_relay();

  prometheus::Gauge& active_count_;
  std::function<void()> on_close_;
  bool is_active_ = false;
  const std::unique_ptr<Connection> target_;
};

}  // namespace nyala
