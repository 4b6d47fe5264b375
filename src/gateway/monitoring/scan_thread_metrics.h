// What the scan threads of the shared client do.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "common/process/atomic_histogram.h"

namespace nyala {

class Environment;
class SharedClient;

/// In shared memory, where zeroes initialize it. GatewayMetrics resets the counts that it has taken
/// over.
struct ScanThreadMetrics {
  struct Gauges {
    /// The thread's share of one CPU, in the last interval.
    std::atomic<double> cpu_ratio;
    /// See ScanLoad.
    std::atomic<uint64_t> scan_count;
    std::atomic<uint64_t> waiting_read_count;
  };

  /// The lateness of one timer per interval and thread.
  AtomicHistogram loop_delays;
  /// See ClientStatistics.
  std::atomic<uint64_t> call_count;
  std::atomic<uint64_t> hedged_tablet_count;
  /// Threads whose indexes are congruent overwrite each other.
  std::array<Gauges, 64> threads;
};

/// Samples `client` for as long as the loop of `environment` runs. Call it before the loop starts.
void start_scan_thread_sampler(Environment& environment, const SharedClient& client,
                               ScanThreadMetrics& metrics, size_t thread_index);

}  // namespace nyala
