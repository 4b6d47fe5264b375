// The result of a family of scans, which the changes of their tablets keep current.
// docs/internals/views.md describes the design.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "exec/view/change_step.h"
#include "exec/view/view_plan.h"

namespace nyala::exec {

struct ViewOptions {
  size_t memory_limit_bytes = 0;
  /// The rows that a view aims to read ahead of a moving bound.
  uint64_t margin_row_count = 32 << 10;
};

/// A scan that a view needs, at the snapshot that the view had when it asked.
struct ViewLoad {
  /// Not 0.
  uint64_t id = 0;
  /// It has sort keys and a limit.
  ScanPlan plan;
};

struct ViewAnswer {
  /// The final rows, if the view has them.
  std::optional<ColumnBatch> rows;
  /// If not 0, the scan may ask again after this load.
  uint64_t load_id = 0;
  /// The scan may ask again after the next AggregateView::finish_margin_load.
  bool needs_margin = false;
  /// A bound is so far from the view's that the scan needs another view.
  bool is_too_far = false;
};

/// It does no I/O and knows no timestamp: its *snapshot* is the one to which its steps have led.
/// The plans of all calls must have equal keys. After an error, it is unusable. Not thread-safe.
class View {
 public:
  /// Returns an AggregateView for an aggregation. The view of first rows needs no build.
  static std::unique_ptr<View> create_view(const ViewPlan& plan, const ViewOptions& options);
  virtual ~View() = default;

  /// The steps are consecutive, and have ViewPlan::list_columns. They may lead back in time.
  virtual Result<void> apply_steps(std::span<const ChangeStep* const> steps) = 0;
  virtual Result<ViewAnswer> answer_scan(const ViewPlan& plan) = 0;
  /// Returns the loads that answer_scan has asked for. Call it before the next apply_steps.
  std::vector<ViewLoad> take_loads() { return std::exchange(loads_, {}); }
  virtual Result<void> finish_load(uint64_t load_id, Result<ColumnBatch> rows) {
    std::unreachable();
  }

  /// The rows that a scan would read instead, or 0 if they are unknown.
  virtual uint64_t get_covered_row_count() const { return 0; }
  virtual size_t get_size_bytes() const = 0;

 protected:
  /// Returns the ID.
  uint64_t request_load(ScanPlan plan) {
    return loads_.emplace_back(++last_load_id_, std::move(plan)).id;
  }

 private:
  std::vector<ViewLoad> loads_;
  uint64_t last_load_id_ = 0;
};

}  // namespace nyala::exec
