#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "common/process/latency_buckets.h"

namespace nyala {

/// A histogram of latencies that may be in shared memory, where zeroes initialize it.
struct AtomicHistogram {
  void record_latency(std::chrono::nanoseconds latency) {
    const double seconds = std::chrono::duration<double>(latency).count();
    ++counts[std::ranges::lower_bound(kLatencyBounds, seconds) - kLatencyBounds.begin()];
    total_microseconds += latency / std::chrono::microseconds(1);
  }

  /// By the index in kLatencyBounds. The last has no bound.
  std::array<std::atomic<uint64_t>, kLatencyBounds.size() + 1> counts{};
  std::atomic<uint64_t> total_microseconds{};
};

}  // namespace nyala
