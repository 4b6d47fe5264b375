// Makes a tablet server's gateway fence durable. See master/gateway/gateway_registry.h.
#pragma once

#include <string>

#include "io/rpc.h"

namespace nyala {

/// Thread ownership: the event loop.
class FenceFile {
 public:
  /// Raises the fence of `rpc_server` to the one stored at `path`, blocking.
  FenceFile(Environment& environment, RpcServer& rpc_server, std::string path);

  /// Saves `fence` unless one is durable, blocking, so that a server which has served can restart
  /// without the masters. After a failure, raise_fence tries again.
  void save_first_fence(uint64_t fence);
  /// Raises the server's fence at once, and saves it in the background.
  void raise_fence(uint64_t fence);
  /// 0 without an intact file. The server may then have forgotten a fence that the masters count
  /// on, so it must not vote before they have sent it again.
  uint64_t get_durable_fence() const { return durable_fence_; }

 private:
  Result<void> write_fence(uint64_t fence) const;

  Environment& environment_;
  RpcServer& rpc_server_;
  const std::string path_;
  uint64_t durable_fence_ = 0;
  bool is_saving_ = false;
};

}  // namespace nyala
