// The form of a scan that a view holds, which scans with other constants can share.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "exec/cache/entry_plan.h"

namespace nyala::exec {

/// A conjunct that compares an integer or time column with a constant by order.
struct MovingBound {
  Bounds get_accepted_values() const {
    return is_lower ? Bounds{position, kMaxInt64} : Bounds{kMinInt64, position - 1};
  }

  /// These refer to the scan's plan.
  const Expression* conjunct = nullptr;
  const Expression* column = nullptr;
  bool is_lower = false;
  /// The least value that a lower bound accepts, or that an upper bound rejects. It is above
  /// kMinInt64.
  int64_t position = 0;
};

/// True for an aggregation with retractable aggregates, and for a few first rows in an order.
bool is_viewable_plan(const ScanPlan& plan);

/// An EntryPlan of every conjunct but the moving bounds. Immutable.
class ViewPlan {
 public:
  /// Returns null if the filter has too many conjuncts. Requires a valid and viewable plan.
  static std::shared_ptr<const ViewPlan> create_plan(ScanPlan plan, bool allows_slicing);
  ViewPlan(std::unique_ptr<const CompiledPlan> plan, bool allows_slicing);

  /// Plans with equal keys differ only in the positions of their bounds, in the constants of their
  /// slicing conjuncts, and in what follows an aggregation.
  const std::string& get_key() const { return key_; }
  const ScanPlan& get_scan_plan() const { return plan_->source; }
  std::span<const GroupKeyFilter> get_slice_filters() const {
    return entry_plan_.get_slice_filters();
  }
  const std::vector<MovingBound>& get_bounds() const { return bounds_; }

  /// Returns what the view evaluates for a changed row. It has the other conjuncts as its filter.
  /// Its projections are the scan's, the slicing columns and the bounds' columns.
  ScanPlan make_state_plan() const;
  /// Returns the kColumn expressions, with distinct columns.
  std::vector<Expression> list_columns() const;

 private:
  /// Fills bounds_, and returns the other conjuncts.
  ConjunctSet extract_bounds();

  const std::unique_ptr<const CompiledPlan> plan_;
  std::vector<MovingBound> bounds_;
  const EntryPlan entry_plan_;
  std::string key_;
};

/// Restricts the filter of `plan` to the rows whose kInt64 `column` is in `values`.
void restrict_to_values(ScanPlan& plan, const Expression& column, Bounds values);

}  // namespace nyala::exec
