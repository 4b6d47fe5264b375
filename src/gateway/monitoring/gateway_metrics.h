// A gateway's metrics, and its pages /health and /metrics. The status worker has the one instance.
#pragma once

#include "server/process/metrics_summary.h"

#include <atomic>
#include <memory>
#include <set>
#include <vector>

#include "server/monitoring/history_rows.h"
#include "server/process/http_endpoint.h"

namespace nyala {

/// Returns Registration::skipped_position, or 0 if the operator has reviewed it.
uint64_t get_unreviewed_ddl_position();

class GatewayMetrics {
 public:
  /// Does nothing without nyala.http_address.
  Result<void> start_endpoint();

  /// `problem` is a string literal, or nullptr while the gateway serves.
  void set_health_problem(const char* problem) { health_problem_ = problem; }
  /// Counts them by resource group. Those after the first kMaxResourceGroupCount share a label.
  void add_group_statements(const std::vector<HistoryRow>& rows);
  /// Returns the result of MetricsSummary::summarize_metrics.
  std::vector<pb::Metric> update_metrics(size_t session_count, size_t running_statement_count);

 private:
  MetricRegistry registry_;
  MetricsSummary summary_;
  std::set<std::string> group_labels_;
  std::atomic<const char*> health_problem_ = "starting";
  std::unique_ptr<HttpEndpoint> endpoint_;
};

}  // namespace nyala
