// A stage that has its source and some joins, but no plan yet.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/exchange/stage_planner.h"

namespace nyala::client_internal {

class OpenStage {
 public:
  OpenStage(TableHandle table, std::optional<std::vector<std::string>> keys);
  /// Reads the output of `producer`, which is stage producer_index.
  OpenStage(PartitionSource source, const Stage& producer, size_t producer_index);

  /// Null unless the stage reads tablets.
  const TableHandle& get_table() const { return stage_.table; }
  bool has_columns(const Expression& expression) const;
  /// Returns the position in `expressions` of each hashed column of the table, if it has them all.
  /// Rows with equal values of the expressions are then in one bucket.
  std::optional<std::vector<size_t>> find_hashed_columns(
      std::span<const Expression> expressions) const;
  /// Returns references to the stage's columns that the filter or one of `expressions` reads.
  std::vector<Expression> list_used_columns(std::span<const Expression> expressions) const;

  void add_filter(const std::optional<Expression>& filter);
  /// Returns the conjuncts that are evaluated before the first join.
  std::optional<Expression> copy_early_filter() const;
  /// Removes and returns the conjuncts that cannot be evaluated before the next join.
  std::optional<Expression> take_late_filter();
  void add_join(StageJoin join, size_t build_stage_index);

  /// `plan` receives the rest of the filter.
  Stage close_stage(ScanPlan plan, std::optional<StageOutput> output) &&;

 private:
  /// Removes and returns the conjuncts that can be evaluated on the columns so far.
  std::optional<Expression> take_early_filter(std::vector<Expression>& conjuncts) const;

  Stage stage_;
  Schema schema_;
  std::vector<Expression> conjuncts_;
};

/// Returns the projections, and the arguments and filters of the aggregates.
std::vector<Expression> list_output_expressions(const ScanPlan& plan);

}  // namespace nyala::client_internal
