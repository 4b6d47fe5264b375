#include "client/view/bound_forecast.h"

#include <algorithm>
#include <cmath>

namespace nyala::client_internal {
namespace {

/// The weight of the earlier moves beside a new one.
constexpr double kDecayFactor = 0.875;
/// One miss may be a pause of the window, which then continues at its former velocity.
constexpr int kMaxMissCount = 1;
constexpr double kMaxMove = 0x1p62;

double get_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void BoundForecast::observe_scan(const exec::ViewPlan& plan, MonotonicTime now) {
  const std::vector<exec::MovingBound>& targets = plan.get_bounds();
  if (bounds_.empty()) {
    for (const exec::MovingBound& target : targets) bounds_.push_back({target.position});
    time_ = now;
  }
  if (now - time_ < kInterval) return;
  const double seconds = get_seconds(now - std::exchange(time_, now));
  for (size_t index = 0; index < bounds_.size(); ++index) {
    Bound& bound = bounds_[index];
    const auto move = static_cast<double>(Int128{targets[index].position} - bound.position);
    bound.position = targets[index].position;
    const double expected_move = bound.get_move(seconds);
    // The first move after a short pause has a larger relative error.
    const double tolerance = std::max(std::abs(move), std::abs(bound.get_move(1))) / 2;
    if (bound.duration == 0 || std::abs(move - expected_move) <= tolerance) {
      bound = {bound.position, kDecayFactor * bound.distance + move,
               kDecayFactor * bound.duration + seconds};
    } else if (++bound.miss_count > kMaxMissCount) {
      bound = {bound.position, move, seconds, kMaxMissCount + 1};
    }
  }
}

std::optional<BoundPositions> BoundForecast::predict_positions(MonotonicTime now) const {
  BoundPositions positions;
  bool has_moved = false;
  for (const Bound& bound : bounds_) {
    if (bound.miss_count > kMaxMissCount) return std::nullopt;
    const auto move = static_cast<int64_t>(
        std::clamp(bound.get_move(get_seconds(now - time_)), -kMaxMove, kMaxMove));
    positions.push_back(static_cast<int64_t>(
        std::clamp<Int128>(Int128{bound.position} + move, exec::kMinInt64, exec::kMaxInt64)));
    has_moved |= move != 0;
  }
  return has_moved ? std::optional(positions) : std::nullopt;
}

}  // namespace nyala::client_internal
