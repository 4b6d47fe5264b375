// Sends the reconciler's commands, in one message per tablet server.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>

#include "io/rpc.h"
#include "master/placement/reconciler.h"

namespace nyala {

/// Thread ownership: the event loop.
class CommandDispatcher {
 public:
  CommandDispatcher(Environment& environment, RelayFinder find_relays);

  /// Sends the new commands at once, and repeats the others with a growing delay.
  void dispatch_commands(const Catalog& catalog, Timestamp timestamp,
                         std::span<const PlannedCommand> commands);
  /// Forgets the commands that were not dispatched since the last call, and so are new next time.
  void forget_finished_commands();

 private:
  struct Delivery {
    ServerId server_id;
    MonotonicTime retry_time;
    Duration retry_delay{};
    bool is_needed = false;
  };

  /// Makes the commands new again that were lost on a broken link, so that they skip their backoff.
  void reset_rerouted_deliveries(const Catalog& catalog);

  EventLoop& loop_;
  RpcClient rpc_client_;
  prometheus::Counter& command_counter_;
  /// By a hash of the recipient and the command.
  absl::flat_hash_map<uint64_t, Delivery> deliveries_;
  std::set<Address> rerouted_addresses_;
};

}  // namespace nyala
