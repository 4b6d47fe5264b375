#include "master/console/running_statements.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

Result<void> check_reports_are_complete(const ClusterView& view) {
  if (!view.is_new() ||
      std::ranges::all_of(view.get_gateways() | std::views::values, &GatewayView::has_reported))
    return {};
  return make_error(ErrorCode::kUnavailable, "the new leading master is waiting for reports");
}

bool has_statement(const pb::ReportGatewayRequest& report, const std::string& id) {
  return std::ranges::contains(report.statements(), id, &pb::RunningStatement::id);
}

}  // namespace

void RunningStatements::remove_silent_gateways(const ClusterView& view) {
  std::erase_if(gateways_, [&](const auto& entry) {
    return view.get_time() - entry.second.report_time >= view.get_options().liveness_timeout;
  });
}

void RunningStatements::add_replay_problems(const ClusterView& view,
                                            pb::GetClusterStatusResponse& status) {
  remove_silent_gateways(view);
  for (const Gateway& gateway : gateways_ | std::views::values) {
    if (gateway.report.skipped_ddl_position() == 0) continue;
    status.add_problems()->set_description(fmt::format(
        "gateway {} has skipped DDL up to log position {}: repeat the statements that its "
        "gateway.log shows, then set nyala.reviewed_ddl_position",
        gateway.report.address(), gateway.report.skipped_ddl_position()));
  }
}

pb::ReportGatewayResponse RunningStatements::apply_report(const ClusterView& view,
                                                          const pb::ReportGatewayRequest& report) {
  remove_silent_gateways(view);
  Gateway& gateway = gateways_[report.reader_id()];
  gateway.report_time = view.get_time();
  gateway.report = report;
  std::erase_if(gateway.cancelled_ids,
                [&](const std::string& id) { return !has_statement(report, id); });
  pb::ReportGatewayResponse response;
  response.mutable_cancelled_ids()->Add(gateway.cancelled_ids.begin(), gateway.cancelled_ids.end());
  return response;
}

Result<pb::ListStatementsResponse> RunningStatements::list_statements(
    const ClusterView& view, const pb::ListStatementsRequest& request) {
  RETURN_IF_ERROR(check_reports_are_complete(view));
  remove_silent_gateways(view);
  pb::ListStatementsResponse response;
  auto& statements = *response.mutable_statements();
  for (const Gateway& gateway : gateways_ | std::views::values) {
    if (!request.lists_only_gateways()) statements.MergeFrom(gateway.report.statements());
    pb::ListStatementsResponse::Gateway& listed = *response.add_gateways();
    listed.set_address(gateway.report.address());
    *listed.mutable_metrics() = gateway.report.metrics();
  }
  std::ranges::stable_sort(statements, std::greater(), &pb::RunningStatement::age_ms);
  return response;
}

Result<pb::CancelStatementResponse> RunningStatements::cancel_statement(const ClusterView& view,
                                                                        const std::string& id) {
  RETURN_IF_ERROR(check_reports_are_complete(view));
  remove_silent_gateways(view);
  pb::CancelStatementResponse response;
  for (Gateway& gateway : gateways_ | std::views::values) {
    if (!has_statement(gateway.report, id)) continue;
    if (!std::ranges::contains(gateway.cancelled_ids, id)) gateway.cancelled_ids.push_back(id);
    response.set_is_running(true);
  }
  return response;
}

}  // namespace nyala
