// Sends the reconciler's commands, in one message per tablet server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "io/rpc.h"
#include "master/reconciler.h"

namespace nyala {

/// Thread ownership: the event loop.
class CommandDispatcher {
 public:
  explicit CommandDispatcher(Environment& environment);

  /// `commands` are all that are still needed. Sends the new ones at once, and repeats the others
  /// with a growing delay.
  void dispatch_commands(const Catalog& catalog, Timestamp timestamp,
                         std::span<const PlannedCommand> commands);

 private:
  struct Delivery {
    MonotonicTime retry_time;
    Duration retry_delay{};
  };

  EventLoop& loop_;
  RpcClient rpc_client_;
  prometheus::Counter& command_counter_;
  /// By a hash of the recipient and the command.
  absl::flat_hash_map<uint64_t, Delivery> deliveries_;
};

}  // namespace nyala
