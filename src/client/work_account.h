// Attributes the requests of a client that runs one statement at a time.
#pragma once

#include <optional>

#include "common/ids.h"
#include "io/network.h"
#include "protocol/request_origin.h"

namespace nyala {

/// The owner of the client sets `origin` and resets the rest, and the client adds to that.
struct WorkAccount {
  struct Call {
    Address server;
    Duration duration{};
    /// The parts of `duration` that a scan has spent in the server's queues.
    Duration snapshot_wait{};
    Duration queue_wait{};
  };

  /// Returns true if the call is the slowest so far.
  bool add_call(const Address& server, Duration duration, size_t size_bytes) {
    transferred_bytes += size_bytes;
    if (duration <= slowest_call.duration) return false;
    slowest_call = {server, duration};
    return true;
  }

  std::optional<RequestOrigin> origin;
  /// Of the reads that the tablet servers have answered.
  Duration server_cpu_time{};
  uint64_t transferred_bytes = 0;
  Call slowest_call;
};

}  // namespace nyala
