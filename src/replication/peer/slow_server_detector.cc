#include "replication/peer/slow_server_detector.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>
#include <vector>

namespace nyala {
namespace {

/// A delay is an outlier above `factor` times the result of compute_reference, plus the margin.
struct OutlierLimit {
  double factor = 0;
  /// Milliseconds, with the default failure timeout.
  double margin_permille = 0;
};

/// By ServerResource. Flushes, merges and copies slow a healthy server's WAL for seconds.
constexpr std::array<OutlierLimit, kResourceCount> kTypicalLimits{{{1.5, 2}, {3, 3}, {1.5, 2}}};
constexpr OutlierLimit kRecurringLimit{2, 8};
/// A stall exceeds both: the first over the peak, and the second over the typical delay.
constexpr OutlierLimit kStallPeakLimit{2, 250};
constexpr OutlierLimit kStallTypicalLimit{10, 0};
/// The part of the tolerated excess of a typical delay, a stall or the pauses that remains while
/// the server is slow.
constexpr double kRecoveryTolerance = 0.5;
/// It applies for this many ticks after an outlier. Then the fault has ended, and noise must not
/// prolong it.
constexpr size_t kRecoveryToleranceTickCount = 32;
/// A relapse within this multiple of the recovery time may be caused by the load that has returned.
constexpr size_t kEarlyRelapseFactor = 4;
/// After this many ticks without an outlier, a slow server recovers if too many others are slow.
constexpr size_t kEarlyRecoveryTickCount = 24;
constexpr size_t kTicksPerPeriod = 4;
constexpr size_t kRecurrenceCount = 3;
constexpr size_t kMinRecurrencePeriodSpan = 5;
constexpr size_t kContinuousTickCount = 12;
constexpr size_t kCurrentSampleCount = 3;
/// An idle link has a sample in every second tick.
constexpr size_t kCurrentTickCount = 2 * kCurrentSampleCount;
/// A delay of this part of the failure timeout counts as a pause.
constexpr int kPauseDivisor = 100;
/// Where every server has some long pauses, their peaks are alike, and only their frequency
/// differs. It is an outlier from this multiple of the median, plus the margin.
constexpr int kPausePercentFactor = 2;
constexpr int kPausePercentMargin = 5;
/// The reference's typical round trip is within this factor of its mean.
constexpr int kMaxChanceFactor = 3;
/// With fewer servers, it is unknown which end of a link is slow.
constexpr size_t kMinComparedCount = 3;

/// Returns how many of `server_count` servers can be left at once: a third, as a rack. It is
/// rounded to the nearest, because two of a server's four peers are in one rack.
size_t get_max_outlier_count(size_t server_count) {
  return std::max<size_t>(1, (server_count + 1) / 3);
}

/// Returns the delay that `count` of `delays` reach, and reorders them.
Duration select_reached_delay(std::span<Duration> delays, size_t count) {
  const auto position = delays.begin() + static_cast<ptrdiff_t>(count - 1);
  std::ranges::nth_element(delays, position, std::greater());
  return *position;
}

/// A typical delay must be that of most links, so that slow peers do not change it. The others need
/// two links, since packet loss shows only on those with traffic.
DelaySummary estimate_own_round_trips(std::span<const PeerTiming> peers) {
  if (peers.size() < 2) return {};
  const size_t majority = peers.size() / 2 + 1;
  const auto select_delay = [&](size_t link_count, auto get_delay) {
    absl::InlinedVector<Duration, 16> delays;
    for (const PeerTiming& peer : peers) delays.push_back(std::invoke(get_delay, peer.link));
    return select_reached_delay(delays, link_count);
  };
  return {{select_delay(majority, [](const auto& link) { return link.reference.typical; }),
           select_delay(2, [](const auto& link) { return link.reference.peak; })},
          select_delay(majority, &DelaySummary::typical),
          select_delay(2, &DelaySummary::recurring),
          select_delay(2, &DelaySummary::current)};
}

/// Computes DelaySummary::recurring. The peak of the latest tick is first.
Duration select_recurring_peak(std::array<Duration, DelayHistory::kTickCount> tick_peaks) {
  std::array<Duration, DelayHistory::kTickCount / kTicksPerPeriod> period_peaks{};
  Duration spanning_peak{};
  for (size_t period = 0; period < period_peaks.size(); ++period) {
    period_peaks[period] =
        std::ranges::max(std::span(tick_peaks).subspan(period * kTicksPerPeriod, kTicksPerPeriod));
    for (size_t later = 0; later + kMinRecurrencePeriodSpan <= period; ++later) {
      spanning_peak = std::max(spanning_peak, std::min(period_peaks[period], period_peaks[later]));
    }
  }
  return std::max(std::min(spanning_peak, select_reached_delay(period_peaks, kRecurrenceCount)),
                  select_reached_delay(std::span(tick_peaks).first(kContinuousTickCount),
                                       kContinuousTickCount * 3 / 4));
}

/// `scale` multiplies the tolerated excess over `reference`.
bool exceeds_limit(Duration delay, Duration reference, OutlierLimit limit, Duration failure_timeout,
                   double scale = 1) {
  return reference != Duration() &&
         delay - reference > scale * ((limit.factor - 1) * reference +
                                      failure_timeout * limit.margin_permille / 1000);
}

/// Returns the longest delay that remains if as many servers as possible are outliers, or zero
/// if too few servers have a value. A delay that more servers share is therefore no outlier.
Duration compute_reference(const ReferenceDelays& own, std::span<const PeerTiming> peers,
                           ServerResource resource, Duration ReferenceDelays::* field) {
  std::vector<Duration> delays{own.*field};
  for (const PeerTiming& peer : peers) delays.push_back(peer.references[resource].*field);
  std::erase(delays, Duration());
  if (delays.size() < kMinComparedCount) return {};
  return select_reached_delay(delays, get_max_outlier_count(delays.size()) + 1);
}

}  // namespace

void TickDelayRecorder::record_delay(Duration delay, Duration max_error) {
  const auto value = static_cast<double>(delay.count());
  square_sum_ += value * value;
  ++sample_count_;
  peak_ = std::max(peak_, delay - max_error);
}

TickDelay TickDelayRecorder::finish_tick() {
  if (sample_count_ == 0) return {};
  const double mean_square = std::exchange(square_sum_, 0) / std::exchange(sample_count_, 0);
  return {Duration(std::llround(std::sqrt(mean_square))), std::exchange(peak_, {})};
}

TickDelay subtract_load(TickDelay delay, LoopLoad load) {
  if (load.is_saturated) return {};
  const auto mean_wait = duration_cast<Duration>(load.busy_period * load.utilization);
  return {std::max(delay.mean - mean_wait, Duration()),
          std::max(delay.peak - load.busy_period, Duration())};
}

DelaySummary DelayHistory::add_tick(TickDelay delay, TickDelay unexplained_delay) {
  std::shift_right(ticks_.begin(), ticks_.end(), 1);
  ticks_[0] = {delay, unexplained_delay};
  absl::InlinedVector<Duration, kTickCount> means;
  absl::InlinedVector<Duration, kTickCount> unexplained_means;
  DelaySummary summary;
  Duration current = Duration::max();
  for (size_t age = 0; age < window_.tick_count && means.size() < window_.sample_count; ++age) {
    if (ticks_[age].delay.mean == Duration()) continue;
    means.push_back(ticks_[age].delay.mean);
    unexplained_means.push_back(ticks_[age].unexplained_delay.mean);
    // The peak is the lower one if the samples may be too long.
    current = std::min({current, unexplained_means.back(), ticks_[age].unexplained_delay.peak});
    if (means.size() == kCurrentSampleCount && age < kCurrentTickCount) summary.current = current;
  }
  if (means.empty()) return {};
  summary.reference.typical = select_reached_delay(
      means, (means.size() * window_.reached_count - 1) / window_.sample_count + 1);
  unexplained_means.resize(window_.sample_count);
  summary.typical = select_reached_delay(unexplained_means, window_.reached_count);

  std::array<Duration, kTickCount> peaks{};
  for (size_t age = 0; age < kTickCount; ++age) {
    const auto& [total, unexplained] = ticks_[age];
    peaks[age] = unexplained.peak;
    summary.reference.peak = std::max({summary.reference.peak, total.peak, total.mean});
  }
  summary.recurring = select_recurring_peak(peaks);
  return summary;
}

DelaySummary LinkHistory::add_tick(TickDelay measured_delay, TickDelay reported_delay,
                                   LoopLoad load) {
  std::shift_right(loads_.begin(), loads_.end(), 1);
  loads_[0] = load;
  const LoopLoad peak_load{std::ranges::max(loads_, {}, &LoopLoad::busy_period).busy_period,
                           std::ranges::max(loads_, {}, &LoopLoad::utilization).utilization,
                           std::ranges::any_of(loads_, &LoopLoad::is_saturated)};
  const DelaySummary measured =
      measured_history_.add_tick(measured_delay, subtract_load(measured_delay, peak_load));
  const DelaySummary reported =
      reported_history_.add_tick(reported_delay, subtract_load(reported_delay, peak_load));
  return {.reference = {std::max(measured.reference.typical, reported.reference.typical),
                        std::max(measured.reference.peak, reported.reference.peak)},
          .typical = std::min(measured.typical, reported.typical),
          .recurring = std::max(measured.recurring, reported.recurring),
          .current = std::max(measured.current, reported.current)};
}

void SlowServerDetector::handle_tick(std::span<const PeerTiming> peers,
                                     const WorkerSample& workers) {
  // A healthy disk has single long syncs, so the mean of a tick stands for its peak.
  const Duration write_time = wal_writes_.finish_tick().mean;
  const TickDelay write_delay{write_time, write_time};
  // The end of a write waits for one iteration of the event loop. Saturation thus explains no
  // write that is long enough for a stall.
  LoopLoad wal_load = workers.loop_load;
  wal_load.is_saturated &= write_time < failure_timeout_ * kStallPeakLimit.margin_permille / 1000;
  summaries_ = {estimate_own_round_trips(peers),
                wal_history_.add_tick(write_delay, subtract_load(write_delay, wal_load)),
                worker_history_.add_tick({workers.delay, workers.delay},
                                         {workers.unexplained_delay, workers.unexplained_delay})};
  const double tolerance =
      is_slow_ && normal_tick_count_ < kRecoveryToleranceTickCount ? kRecoveryTolerance : 1;
  paused_ticks_ <<= 1;
  paused_ticks_[0] = workers.unexplained_delay >= failure_timeout_ / kPauseDivisor;
  bool has_outlier = paused_ticks_[0] && has_frequent_pauses(peers, tolerance);
  bool has_stall = false;
  const auto is_outlier = [this](Duration delay, Duration reference, OutlierLimit limit,
                                 double scale = 1) {
    return exceeds_limit(delay, reference, limit, failure_timeout_, scale);
  };
  for (const ServerResource resource : {kNetworkResource, kWalResource, kWorkerResource}) {
    const DelaySummary& own = summaries_[resource];
    ReferenceDelays reference{
        compute_reference(own.reference, peers, resource, &ReferenceDelays::typical),
        compute_reference(own.reference, peers, resource, &ReferenceDelays::peak)};
    if (resource == kNetworkResource) reference = update_reference_round_trips(reference);
    has_outlier |= is_outlier(own.recurring, reference.peak, kRecurringLimit) ||
                   is_outlier(own.typical, reference.typical, kTypicalLimits[resource], tolerance);
    has_stall |= is_outlier(own.current, reference.peak, kStallPeakLimit, tolerance) &&
                 is_outlier(own.current, reference.typical, kStallTypicalLimit);
  }
  is_stalled_ = has_stall && count_preceding_peers(peers, ServerCondition::kStalled, is_stalled_) <
                                 get_max_outlier_count(peers.size() + 1);
  update_slowness(peers, has_outlier);
}

// The few samples of idle links make their typical round trip low by chance at times.
ReferenceDelays SlowServerDetector::update_reference_round_trips(ReferenceDelays reference) {
  if (reference.typical != Duration()) {
    Duration& mean = mean_reference_round_trip_;
    mean += (reference.typical - mean) / static_cast<int64_t>(DelayHistory::kTickCount);
    // A general delay that has ended must not hide a brownout.
    mean = std::clamp(mean, reference.typical / kMaxChanceFactor,
                      reference.typical * kMaxChanceFactor);
    reference.typical = std::max(reference.typical, mean);
  }
  return reference_round_trips_ = reference;
}

uint8_t SlowServerDetector::get_pause_percent() const {
  return static_cast<uint8_t>(
      std::min<size_t>(100 * paused_ticks_.count() / paused_ticks_.size(), kMaxPausePercent));
}

bool SlowServerDetector::has_frequent_pauses(std::span<const PeerTiming> peers,
                                             double tolerance) const {
  std::vector<int> percents{get_pause_percent()};
  for (const PeerTiming& peer : peers) percents.push_back(peer.pause_percent);
  if (percents.size() < kMinComparedCount) return false;
  const auto median = percents.begin() + std::ssize(percents) / 2;
  std::ranges::nth_element(percents, median);
  return get_pause_percent() - *median >=
         tolerance * ((kPausePercentFactor - 1) * *median + kPausePercentMargin);
}

bool SlowServerDetector::is_long_round_trip(Duration round_trip) const {
  return exceeds_limit(round_trip, reference_round_trips_.peak, kRecurringLimit, failure_timeout_);
}

bool SlowServerDetector::is_slow_round_trip(Duration round_trip) const {
  return exceeds_limit(round_trip, reference_round_trips_.typical, kTypicalLimits[kNetworkResource],
                       failure_timeout_);
}

size_t SlowServerDetector::count_preceding_peers(std::span<const PeerTiming> peers,
                                                 ServerCondition condition,
                                                 bool has_condition) const {
  // Several servers can get a condition before they hear of each other. The lowest IDs keep it.
  return std::ranges::count_if(peers, [&](const PeerTiming& peer) {
    return peer.condition >= condition && (!has_condition || peer.server_id < server_id_);
  });
}

ServerCondition SlowServerDetector::get_condition() const {
  if (is_stalled_) return ServerCondition::kStalled;
  return is_slow_ ? ServerCondition::kSlow : ServerCondition::kNormal;
}

void SlowServerDetector::update_slowness(std::span<const PeerTiming> peers, bool has_outlier) {
  normal_tick_count_ = has_outlier ? 0 : normal_tick_count_ + 1;
  if (is_slow_) {
    ticks_since_recovery_ = 0;
  } else if (++ticks_since_recovery_ >=
             std::min(kEarlyRelapseFactor * recovery_tick_count_, kMaxRecoveryTickCount)) {
    recovery_tick_count_ = 0;
  }
  if (count_preceding_peers(peers, ServerCondition::kSlow, is_slow_) >=
      std::max<size_t>(1, (peers.size() + 1) / 2)) {
    is_slow_ = false;
  } else if (is_slow_) {
    const size_t slow_peer_count =
        count_preceding_peers(peers, ServerCondition::kSlow, /*has_condition=*/false);
    const bool is_limit_exceeded = slow_peer_count >= get_max_outlier_count(peers.size() + 1);
    is_slow_ =
        normal_tick_count_ < (is_limit_exceeded ? kEarlyRecoveryTickCount : recovery_tick_count_);
  } else if (has_outlier) {
    is_slow_ = true;
    recovery_tick_count_ =
        std::clamp(2 * recovery_tick_count_, kMinRecoveryTickCount, kMaxRecoveryTickCount);
  }
}

}  // namespace nyala
