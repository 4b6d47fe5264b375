// What the views of one or more clients have done.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>
#include <utility>

#include "common/process/atomic_histogram.h"

namespace nyala {

/// describe_view_counter has the meanings.
enum class ViewCounter : uint8_t {
  kHits,
  kMisses,
  kFallbacks,
  kBuilds,
  kRefreshes,
  kCatchUps,
  kFailedCatchUps,
  kSliceLoads,
  kMarginLoads,
  kRounds,
  kPrivateSteps,
  kFailedRounds,
  kGaps,
  kChangedRows,
  kChangeBytes,
  kTaskMicroseconds,
  kCostDrops,
  kIdleDrops,
  kMemoryDrops,
  kPlanDrops,
  kStateDrops,
  kFeedDrops,
  kRefreshDrops,
  kTableFeedEnds,
  kHistoryFeedEnds,
  kOutageFeedEnds,
};
inline constexpr size_t kViewCounterCount = std::to_underlying(ViewCounter::kOutageFeedEnds) + 1;

struct ViewCounterDescription {
  std::string_view name;
  std::string_view help;
};
ViewCounterDescription describe_view_counter(ViewCounter counter);

/// Thread-safe. It may be in shared memory, where zeroes initialize it.
struct ViewMetrics {
  void add_count(ViewCounter counter, uint64_t count = 1) {
    counts[std::to_underlying(counter)].fetch_add(count, std::memory_order_relaxed);
  }
  uint64_t get_count(ViewCounter counter) const { return counts[std::to_underlying(counter)]; }

  std::array<std::atomic<uint64_t>, kViewCounterCount> counts{};
  /// The parts of a hit's time. The last has only the hits that waited for a build or a load.
  AtomicHistogram round_waits;
  AtomicHistogram queue_waits;
  AtomicHistogram load_waits;
  /// Of the present views.
  std::atomic<size_t> view_count{};
  std::atomic<size_t> size_bytes{};
};

}  // namespace nyala
