// Translates the subtree of a NyalaQuery with the current parameters, and runs it at the
// statement's snapshot. Requires C++ mode.
#pragma once

#include "gateway/read/distributed/plan_translator.h"
#include "gateway/read/distributed/query_explanation.h"
#include "gateway/read/distributed/query_result.h"

namespace nyala {

class QueryExecution final : private TranslationSource {
 public:
  /// `node` must outlive this object. The scans of its subtree register the tables.
  explicit QueryExecution(PlanState& node) : node_(node) {}

  /// Returns false if the fallback must compute the result.
  bool run_plan(bool needs_order);
  /// True if a run has failed because the servers cannot fetch from each other.
  bool has_exchange_failure() const { return has_exchange_failure_; }
  /// Requires that run_plan has returned true.
  QueryResultRows& get_result() { return *result_; }
  const QueryReport& get_report() const { return report_; }

 private:
  NullableDatum evaluate_value(Node* expression) override;
  std::vector<NullableDatum> read_function(const RangeTblFunction& function) override;
  void run_subquery(const SubPlan& subquery,
                    absl::FunctionRef<TranslatedQuery()> translate) override;
  /// Throws UnsupportedExpression if PostgreSQL may do better.
  std::vector<ColumnBatch> run_query(const TranslatedQuery& query);

  PlanState& node_;
  std::unique_ptr<QueryResultRows> result_;
  QueryReport report_;
  bool has_exchange_failure_ = false;
};

}  // namespace nyala
