// The SQL statements that the live gateways have reported.
#pragma once

#include "master/cluster_view.h"
#include "protocol/console.pb.h"

namespace nyala {

class RunningStatements {
 public:
  /// The response has the statements that the gateway must cancel.
  pb::ReportGatewayResponse apply_report(const ClusterView& view,
                                         const pb::ReportGatewayRequest& report);
  /// These two fail with kUnavailable while a new leading master waits for reports.
  Result<pb::ListStatementsResponse> list_statements(const ClusterView& view,
                                                     const pb::ListStatementsRequest& request);
  Result<pb::CancelStatementResponse> cancel_statement(const ClusterView& view,
                                                       const std::string& id);
  /// Appends a warning for each live gateway that reports a skipped statement of the DDL log.
  void add_replay_problems(const ClusterView& view, pb::GetClusterStatusResponse& status);

 private:
  struct Gateway {
    MonotonicTime report_time;
    pb::ReportGatewayRequest report;
    std::vector<std::string> cancelled_ids;
  };

  void remove_silent_gateways(const ClusterView& view);

  /// By pb::ReportGatewayRequest::reader_id.
  std::map<uint64_t, Gateway> gateways_;
};

}  // namespace nyala
