// The limits on the snapshot leases of one tablet, which its state machine and the clients share.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace nyala {

/// Set in the ID of a lease that a scan, a cursor or a transaction takes in the background.
inline constexpr uint64_t kScheduledLeaseBit = 1;

/// A tablet with this many leases rejects a further one that has kScheduledLeaseBit.
inline constexpr size_t kMaxLeaseCount = 4096;
/// It accepts this many more without the bit, so that idle cursors cannot make a backup fail.
inline constexpr size_t kReservedLeaseCount = 256;

/// The change consumers of one table. Each holds up to two leases without kScheduledLeaseBit.
inline constexpr size_t kMaxConsumerCount = 32;
/// The longest duration of those leases.
inline constexpr std::chrono::days kMaxConsumerRetention{30};

}  // namespace nyala
