// Makes this process's disk or network slow, for `nyala bench --fault`. Unlike a cgroup or a
// queueing discipline, it needs no privilege and affects no other process.
#pragma once

#include <csignal>

#include "common/ids.h"

namespace nyala {

enum class Impairment : uint8_t {
  kNone,
  /// Writes, syncs and durable writes share 100 operations per second.
  kSlowDisk,
  /// Each frame is sent 50 ms late.
  kSendDelay,
  /// 3% of the frames are sent 200 ms late, which is TCP's least retransmission timeout.
  kPacketLoss,
};

/// A server takes the value of this signal, from sigqueue, as its Impairment.
inline constexpr int kImpairmentSignal = SIGUSR1;

// These are thread-safe.

void set_impairment(Impairment impairment);
/// Blocks for as long as the impairment delays a disk operation.
void wait_for_impaired_disk();
/// Returns the delay of the next frame.
Duration draw_impaired_send_delay();

}  // namespace nyala
