// How much of one resource heavy work may use.
#pragma once

#include <algorithm>

namespace nyala {

/// Falls multiplicatively from what was used, and grows only while it is used. Performs no I/O.
class AdaptiveBudget {
 public:
  struct Range {
    double min_value = 0;
    /// An unused budget returns to this, so that a burst does not meet an untested one.
    double initial_value = 0;
    double max_value = 0;
  };

  explicit AdaptiveBudget(Range range) : range_(range), value_(range.initial_value) {}

  double get_value() const { return value_; }
  void set_min_value(double min_value) {
    range_.min_value = std::min(min_value, range_.max_value);
    value_ = std::max(value_, range_.min_value);
  }
  /// True if a decrease would reduce `usage`.
  bool is_reducible(double usage) const {
    return std::min(usage, value_) > range_.min_value * kMinReducibleFactor;
  }

  void decrease_value(double usage) {
    congested_value_ = std::min(usage, value_);
    value_ = std::max(range_.min_value, congested_value_ * kDecreaseFactor);
  }

  /// For an interval without excessive delays.
  void raise_value(double usage) {
    if (usage >= value_ * kMinUsedFraction) {
      const bool is_near_congestion =
          value_ > congested_value_ * kDecreaseFactor * 0.99 && value_ < congested_value_ * 1.1;
      value_ *= is_near_congestion ? kSlowIncreaseFactor : kIncreaseFactor;
      value_ = std::min(value_, range_.max_value);
    } else {
      value_ += (std::max(range_.initial_value, 2 * usage) - value_) * kReturnFraction;
    }
  }

 private:
  static constexpr double kMinReducibleFactor = 1.05;
  static constexpr double kDecreaseFactor = 0.7;
  static constexpr double kMinUsedFraction = 0.5;
  static constexpr double kIncreaseFactor = 1.2;
  static constexpr double kSlowIncreaseFactor = 1.08;
  static constexpr double kReturnFraction = 0.05;

  Range range_;
  double value_;
  /// The usage at the last decrease.
  double congested_value_ = 0;
};

}  // namespace nyala
