// The form of an aggregation that a view holds, which scans with other constants can share.
#pragma once

#include <string>
#include <vector>

#include "exec/cache/entry_plan.h"

namespace nyala::exec {

/// A conjunct that compares an integer or time column with a constant by order.
struct MovingBound {
  /// Refers to the scan's plan.
  const Expression* column = nullptr;
  bool is_lower = false;
  /// The least value that a lower bound accepts, or that an upper bound rejects. It is above
  /// kMinInt64.
  int64_t position = 0;
};

/// True for an aggregation that a view can hold.
bool is_viewable_plan(const CompiledPlan& plan);

/// An EntryPlan of every conjunct but the moving bounds.
class ViewPlan {
 public:
  /// Requires is_viewable_plan(plan). `plan` must outlive this object.
  ViewPlan(const CompiledPlan& plan, bool allows_slicing);

  /// Plans with equal keys differ only in the positions of their bounds, in the constants of their
  /// slicing conjuncts, and in what follows the aggregation.
  std::string encode_key() const;
  const ScanPlan& get_scan_plan() const { return scan_plan_; }
  const EntryPlan& get_entry_plan() const { return entry_plan_; }
  const std::vector<MovingBound>& get_bounds() const { return bounds_; }

 private:
  /// Fills bounds_, and returns the other conjuncts.
  ConjunctSet extract_bounds(const CompiledPlan& plan);

  const ScanPlan& scan_plan_;
  std::vector<MovingBound> bounds_;
  const EntryPlan entry_plan_;
};

}  // namespace nyala::exec
