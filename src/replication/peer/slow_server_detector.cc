#include "replication/peer/slow_server_detector.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>
#include <vector>

namespace nyala {
namespace {

/// A delay is an outlier above `factor` times the servers' median, plus the margin.
struct OutlierLimit {
  double factor = 0;
  /// Milliseconds, with the default failure timeout.
  double margin_permille = 0;
};

/// By ServerResource. Flushes, merges and copies slow a healthy server's WAL for seconds.
constexpr std::array<OutlierLimit, kResourceCount> kTypicalLimits{{{2, 2}, {3, 3}, {1.5, 2}}};
constexpr OutlierLimit kRecurringLimit{2, 10};
/// A stall exceeds both: the first over the peak, and the second over the typical delay.
constexpr OutlierLimit kStallPeakLimit{2, 250};
constexpr OutlierLimit kStallTypicalLimit{10, 0};
/// The part of the tolerated excess of a typical delay or a stall that remains while the server is
/// slow.
constexpr double kRecoveryTolerance = 0.5;
constexpr size_t kTypicalTickCount = 32;
constexpr size_t kTicksPerPeriod = 4;
constexpr size_t kRecurrenceCount = 3;
constexpr size_t kCurrentSampleCount = 3;
/// An idle link has a sample in every second tick.
constexpr size_t kCurrentTickCount = 2 * kCurrentSampleCount;
/// With fewer servers, it is unknown which end of a link is slow.
constexpr size_t kMinComparedCount = 3;
/// At most one of this many servers is slow, among a server and its peers.
constexpr size_t kServersPerSlowServer = 3;

/// Returns the second longest of each statistic, which one slow peer does not change.
DelaySummary estimate_own_round_trips(std::span<const PeerTiming> peers) {
  DelaySummary longest;
  DelaySummary result;
  const auto add_delay = [](Duration delay, Duration& longest_delay, Duration& second_delay) {
    second_delay = std::max(second_delay, std::min(longest_delay, delay));
    longest_delay = std::max(longest_delay, delay);
  };
  for (const PeerTiming& peer : peers) {
    add_delay(peer.link.reference.typical, longest.reference.typical, result.reference.typical);
    add_delay(peer.link.reference.peak, longest.reference.peak, result.reference.peak);
    add_delay(peer.link.typical, longest.typical, result.typical);
    add_delay(peer.link.recurring, longest.recurring, result.recurring);
    add_delay(peer.link.current, longest.current, result.current);
  }
  return result;
}

/// Returns the delay that `count` of `delays` reach, and reorders them.
Duration select_reached_delay(std::span<Duration> delays, size_t count) {
  const auto position = delays.begin() + static_cast<ptrdiff_t>(count - 1);
  std::ranges::nth_element(delays, position, std::greater());
  return *position;
}

/// Returns zero if too few servers have a value.
Duration compute_median(const ReferenceDelays& own, std::span<const PeerTiming> peers,
                        ServerResource resource, Duration ReferenceDelays::* field) {
  std::vector<Duration> delays{own.*field};
  for (const PeerTiming& peer : peers) delays.push_back(peer.references[resource].*field);
  std::erase(delays, Duration());
  if (delays.size() < kMinComparedCount) return {};
  return select_reached_delay(delays, (delays.size() + 1) / 2);
}

}  // namespace

void TickDelayRecorder::record_delay(Duration delay) {
  const auto value = static_cast<double>(delay.count());
  square_sum_ += value * value;
  ++sample_count_;
  peak_ = std::max(peak_, delay);
}

TickDelay TickDelayRecorder::finish_tick() {
  if (sample_count_ == 0) return {};
  const double mean_square = std::exchange(square_sum_, 0) / std::exchange(sample_count_, 0);
  return {Duration(std::llround(std::sqrt(mean_square))), std::exchange(peak_, {})};
}

DelaySummary DelayHistory::add_tick(TickDelay delay, bool is_busy) {
  std::shift_right(delays_.begin(), delays_.end(), 1);
  delays_[0] = delay;
  (busy_ticks_ <<= 1)[0] = is_busy;
  absl::InlinedVector<Duration, kTypicalTickCount> means;
  std::array<Duration, kTypicalTickCount> unexplained_means{};
  Duration current{};
  for (size_t age = 0; age < kTypicalTickCount; ++age) {
    if (delays_[age].mean == Duration()) continue;
    means.push_back(delays_[age].mean);
    if (!busy_ticks_[age]) unexplained_means[age] = means.back();
    if (means.size() == kCurrentSampleCount && age < kCurrentTickCount) {
      current = std::ranges::min(means);
    }
  }
  if (means.empty()) return {};
  std::array<Duration, kTickCount / kTicksPerPeriod> unexplained_peaks{};
  for (size_t age = 0; age < kTickCount; ++age) {
    Duration& peak = unexplained_peaks[age / kTicksPerPeriod];
    if (!busy_ticks_[age]) peak = std::max(peak, delays_[age].peak);
  }
  return {.reference = {select_reached_delay(means, means.size() - means.size() / 4),
                        std::ranges::max(delays_, {}, &TickDelay::peak).peak},
          .typical = select_reached_delay(unexplained_means, kTypicalTickCount * 3 / 4),
          .recurring = select_reached_delay(unexplained_peaks, kRecurrenceCount),
          .current = current};
}

void SlowServerDetector::handle_tick(std::span<const PeerTiming> peers,
                                     const WorkerSample& workers) {
  // A healthy disk has single long syncs, so the mean of a tick stands for its peak.
  const Duration write_time = wal_writes_.finish_tick().mean;
  // The event loop also completes the WAL's writes and starts the probes.
  summaries_ = {estimate_own_round_trips(peers),
                wal_history_.add_tick({write_time, write_time}, workers.is_loop_busy),
                worker_history_.add_tick({workers.delay, workers.delay},
                                         workers.is_loop_busy || workers.are_workers_busy)};
  const auto is_outlier = [&](Duration delay, Duration median, OutlierLimit limit,
                              double tolerance = 1) {
    return median != Duration() &&
           delay - median > tolerance * ((limit.factor - 1) * median +
                                         failure_timeout_ * limit.margin_permille / 1000);
  };
  const double tolerance = is_slow_ ? kRecoveryTolerance : 1;
  bool has_outlier = false;
  is_stalled_ = false;
  for (const ServerResource resource : {kNetworkResource, kWalResource, kWorkerResource}) {
    const DelaySummary& own = summaries_[resource];
    const Duration typical =
        compute_median(own.reference, peers, resource, &ReferenceDelays::typical);
    const Duration peak = compute_median(own.reference, peers, resource, &ReferenceDelays::peak);
    has_outlier |= is_outlier(own.recurring, peak, kRecurringLimit) ||
                   is_outlier(own.typical, typical, kTypicalLimits[resource], tolerance);
    is_stalled_ |= is_outlier(own.current, peak, kStallPeakLimit, tolerance) &&
                   is_outlier(own.current, typical, kStallTypicalLimit);
  }
  update_slowness(peers, has_outlier);
}

ServerCondition SlowServerDetector::get_condition() const {
  if (is_stalled_) return ServerCondition::kStalled;
  return is_slow_ ? ServerCondition::kSlow : ServerCondition::kNormal;
}

void SlowServerDetector::update_slowness(std::span<const PeerTiming> peers, bool has_outlier) {
  normal_tick_count_ = has_outlier ? 0 : normal_tick_count_ + 1;
  if (is_slow_) {
    ticks_since_recovery_ = 0;
  } else if (++ticks_since_recovery_ == kMaxRecoveryTickCount) {
    recovery_tick_count_ = 0;
  }
  // Several servers can become slow before they hear of each other. The lowest IDs remain so.
  const size_t preceding_count = std::ranges::count_if(peers, [&](const PeerTiming& peer) {
    return peer.condition != ServerCondition::kNormal && (!is_slow_ || peer.server_id < server_id_);
  });
  if (preceding_count >= std::max<size_t>(1, (peers.size() + 1) / kServersPerSlowServer)) {
    is_slow_ = false;
  } else if (is_slow_) {
    is_slow_ = normal_tick_count_ < recovery_tick_count_;
  } else if (has_outlier) {
    is_slow_ = true;
    recovery_tick_count_ =
        std::clamp(2 * recovery_tick_count_, kMinRecoveryTickCount, kMaxRecoveryTickCount);
  }
}

}  // namespace nyala
