// Maintains a view of a test table as a client does, through the encodings of its servers.
#pragma once

#include <optional>

#include "exec/testing/random_table.h"
#include "exec/view/aggregate_view.h"

namespace nyala::testing {

class ViewTester {
 public:
  ViewTester(Table table, const exec::ViewOptions& options, uint64_t seed)
      : table_(std::move(table)), options_(options), random_(seed) {}

  const Table& get_table() const { return table_; }
  /// Gives the view one step to `rows`. Rows at equal indexes are versions of one row.
  void replace_rows(std::vector<Row> rows);
  /// Builds a view unless there is one with the plan's key, and performs the loads that the scan
  /// needs. The loads that it does not need end in the next call. Returns nothing if the view has
  /// no answer.
  std::optional<std::vector<Row>> run_scan(const ScanPlan& plan);
  /// Does nothing without the view of an aggregation. The loads end in the next call.
  void advance_bounds(std::span<const int64_t> positions);
  /// Acts as the load of another view. This and the next require has_aggregate_view.
  void offer_margin(const exec::MarginRequest& request);
  exec::AggregateView& get_aggregate_view() { return static_cast<exec::AggregateView&>(*view_); }
  bool has_aggregate_view() const { return view_ != nullptr && is_aggregation_; }
  const std::string& get_key() const { return key_; }
  size_t get_view_bytes() const { return view_->get_size_bytes(); }

  size_t build_count = 0;
  uint64_t built_row_count = 0;
  size_t step_bytes = 0;
  uint64_t margin_load_count = 0;
  /// The loads for which a scan has waited.
  size_t awaited_load_count = 0;
  /// The last that has ended a view.
  std::optional<Error> failure;
  bool was_too_far = false;
  /// A scan that needs a load returns nothing instead.
  bool defers_loads = false;
  /// An aggregation gets a differential build instead of each step.
  bool omits_steps = false;

 private:
  Result<void> build_view(const exec::ViewPlan& plan);
  Result<std::optional<ColumnBatch>> answer_scan(const exec::ViewPlan& plan);
  /// With `old_table`, the build is differential.
  Result<void> run_build(const Table* old_table);
  void start_loads();
  Result<void> finish_loads();
  Result<ColumnBatch> run_load(const ScanPlan& plan);
  void check_view(const Result<void>& result);

  Table table_;
  const exec::ViewOptions options_;
  Random random_;
  std::string key_;
  std::vector<Expression> columns_;
  std::unique_ptr<exec::View> view_;
  std::vector<std::pair<uint64_t, Result<ColumnBatch>>> load_results_;
  std::vector<std::pair<uint64_t, std::shared_ptr<const exec::MarginRows>>> margin_results_;
  bool is_aggregation_ = false;
};

}  // namespace nyala::testing
