// Predicts where the moving bounds of a view's next scan will be.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "common/ids.h"
#include "exec/view/view_plan.h"

namespace nyala::client_internal {

using BoundPositions = absl::InlinedVector<int64_t, 2>;

/// Extrapolates each bound linearly in time, as `created_at >= now() - interval '1 day'` moves.
class BoundForecast {
 public:
  /// The least time between two scans that count, and between two moves without a scan.
  static constexpr Duration kInterval = std::chrono::milliseconds(200);

  /// The plans of all calls must have equal keys.
  void observe_scan(const exec::ViewPlan& plan, MonotonicTime now);
  /// Returns nothing unless some bound has moved steadily.
  std::optional<BoundPositions> predict_positions(MonotonicTime now) const;

 private:
  struct Bound {
    double get_move(double seconds) const {
      return duration > 0 ? distance / duration * seconds : 0;
    }

    int64_t position = 0;
    /// Decaying sums over the moves, in values and seconds.
    double distance = 0;
    double duration = 0;
    /// The consecutive moves that the velocity did not predict.
    int miss_count = 0;
  };

  absl::InlinedVector<Bound, 1> bounds_;
  MonotonicTime time_;
};

}  // namespace nyala::client_internal
