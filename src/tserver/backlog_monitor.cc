#include "tserver/backlog_monitor.h"

#include <algorithm>

#include "tserver/memory_budget.h"

namespace nyala {
namespace {

/// One step changes the admitted rate by about 12%.
constexpr double kApplyPressureStep = 0.005;
/// Overdue entries that shrink at least to this share per poll need no help from the throttle.
constexpr double kMaxRemainingShare = 0.995;

}  // namespace

void BacklogMonitor::observe_backlog(const Backlog& backlog) {
  // The trend and not the size, because a server that catches up after a restart is far behind and
  // yet no reason to slow writers.
  const bool is_falling_behind = static_cast<double>(backlog.overdue_entry_count) >
                                 kMaxRemainingShare * static_cast<double>(overdue_entry_count_);
  overdue_entry_count_ = backlog.overdue_entry_count;
  if (is_falling_behind) {
    apply_pressure_ = std::clamp(apply_pressure_ + 2 * kApplyPressureStep, kThrottlePressure,
                                 kMaxIndirectPressure);
  } else {
    apply_pressure_ =
        apply_pressure_ > kThrottlePressure ? apply_pressure_ - kApplyPressureStep : 0;
  }
  const double merge_pressure =
      std::min(static_cast<double>(backlog.merge_backlog) / kMaxMergeBacklog, kMaxIndirectPressure);
  const double flush_pressure = static_cast<double>(backlog.unflushed_bytes) / kMaxUnflushedBytes;
  pressure_ = std::max({apply_pressure_, merge_pressure, flush_pressure});
}

}  // namespace nyala
