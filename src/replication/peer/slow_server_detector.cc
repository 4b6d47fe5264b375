#include "replication/peer/slow_server_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace nyala {
namespace {

constexpr int kOutlierFactor = 3;
/// With fewer servers, it is unknown which end of a link is slow.
constexpr size_t kMinComparedCount = 3;
/// At most one of this many servers is slow, among a server and its peers.
constexpr size_t kServersPerSlowServer = 3;

/// Returns the second longest, which one slow peer does not change.
Duration estimate_own_round_trip(std::span<const PeerTiming> peers) {
  Duration longest{};
  Duration second_longest{};
  for (const PeerTiming& peer : peers) {
    second_longest = std::max(second_longest, std::min(longest, peer.link_delay));
    longest = std::max(longest, peer.link_delay);
  }
  return second_longest;
}

}  // namespace

void DelayWindow::record_delay(Duration delay) {
  const auto value = static_cast<double>(delay.count());
  buckets_[index_].square_sum += value * value;
  ++buckets_[index_].count;
}

Duration DelayWindow::finish_tick() {
  Bucket total;
  for (const Bucket& bucket : buckets_) {
    total.square_sum += bucket.square_sum;
    total.count += bucket.count;
  }
  index_ = (index_ + 1) % kTickCount;
  buckets_[index_] = {};
  if (total.count == 0) return {};
  return Duration(std::max(1LL, std::llround(std::sqrt(total.square_sum / total.count))));
}

void SlowServerDetector::handle_tick(std::span<const PeerTiming> peers) {
  times_ = {std::max(estimate_own_round_trip(peers), tick_lags_.finish_tick()),
            wal_writes_.finish_tick()};
  limits_ = {compute_limit(peers, &ResponseTimes::round_trip),
             compute_limit(peers, &ResponseTimes::wal_write)};
  update_check_result(peers);
}

Duration SlowServerDetector::compute_limit(std::span<const PeerTiming> peers,
                                           Duration ResponseTimes::* field) const {
  std::vector<Duration> values{times_.*field};
  for (const PeerTiming& peer : peers) values.push_back(peer.times.*field);
  std::erase(values, Duration());
  if (values.size() < kMinComparedCount) return Duration::max();
  std::ranges::sort(values);
  return kOutlierFactor * values[values.size() / 2] + margin_;
}

bool SlowServerDetector::is_outlier(ResponseTimes times) const {
  return times.round_trip > limits_.round_trip || times.wal_write > limits_.wal_write;
}

void SlowServerDetector::update_check_result(std::span<const PeerTiming> peers) {
  if (is_outlier(times_)) {
    outlier_tick_count_ = std::min(outlier_tick_count_ + 1, kOutlierTickCount);
    normal_tick_count_ = 0;
  } else {
    outlier_tick_count_ -= outlier_tick_count_ > 0;
    ++normal_tick_count_;
  }
  if (is_slow_) {
    ticks_since_recovery_ = 0;
  } else if (++ticks_since_recovery_ == kMaxRecoveryTickCount) {
    recovery_tick_count_ = 0;
  }
  const size_t max_slow_count = std::max<size_t>(1, (peers.size() + 1) / kServersPerSlowServer);
  if (is_slow_) {
    // Several servers can become slow before they hear of each other. The lowest IDs remain so.
    const size_t preceding_count = std::ranges::count_if(
        peers, [&](const PeerTiming& peer) { return peer.is_slow && peer.server_id < server_id_; });
    is_slow_ = normal_tick_count_ < recovery_tick_count_ && preceding_count < max_slow_count;
    if (!is_slow_) outlier_tick_count_ = normal_tick_count_ = 0;
  } else if (outlier_tick_count_ == kOutlierTickCount &&
             std::cmp_less(std::ranges::count_if(peers, &PeerTiming::is_slow), max_slow_count)) {
    is_slow_ = true;
    recovery_tick_count_ =
        std::clamp(2 * recovery_tick_count_, kMinRecoveryTickCount, kMaxRecoveryTickCount);
  }
}

}  // namespace nyala
