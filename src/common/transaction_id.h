#pragma once

#include <cstdint>

#include "common/ids.h"

namespace nyala {

/// Names one attempt to commit. A coordinator runs one attempt at a time, and begins the next only
/// after every participant of the previous one has logged its decision. Otherwise it takes a new
/// random ID. So a tablet stores one record per coordinator.
struct TransactionId {
  ClientId coordinator_id;
  /// Starts at 1.
  uint64_t sequence = 0;

  friend auto operator<=>(const TransactionId&, const TransactionId&) = default;
};

}  // namespace nyala
