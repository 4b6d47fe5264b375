// Where a server spent the time of a request. See docs/guide/slow-requests.md.
#pragma once

#include "common/ids.h"

namespace nyala {

/// What delayed a whole process while it had a request. The times overlap each other.
struct ProcessDelays {
  /// The long iterations and late wake-ups of the event loop, with one just before the arrival.
  Duration loop_lag{};
  /// The time in which the WAL was being written.
  Duration sync_time{};
  // These two are zero for a short request. They come from samples of the kernel's counters, and so
  // include up to 250 ms before the request.
  /// The time for which the event loop was runnable and had no CPU.
  Duration cpu_wait{};
  /// What the hypervisor withheld, summed over the machine's CPUs.
  Duration stolen_cpu{};
};

struct ReadTiming {
  Duration get_total_time() const { return snapshot_wait + queue_wait + scan_time; }

  /// Until the snapshot was safe, then until a thread began, and from then on.
  Duration snapshot_wait{};
  Duration queue_wait{};
  Duration scan_time{};
  /// These two are sums over the read's threads.
  Duration cpu_time{};
  Duration page_load_time{};
  ProcessDelays delays;
};

inline double convert_to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace nyala
