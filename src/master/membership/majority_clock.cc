#include "master/membership/majority_clock.h"

#include <algorithm>
#include <vector>

namespace nyala {
namespace {

using std::chrono::microseconds;

/// Returns the greatest value that more than half of `times` have reached.
microseconds find_majority_time(std::vector<microseconds> times) {
  std::ranges::sort(times);
  return times.empty() ? microseconds() : times[(times.size() - 1) / 2];
}

}  // namespace

microseconds compute_majority_time(const std::map<ServerId, pb::ServerRecord>& servers,
                                   const ClusterView& view) {
  std::map<std::string, std::vector<microseconds>> times_by_host;
  for (const auto& [id, server] : servers) {
    const ServerView& report = view.get_server(id);
    const bool is_recent =
        report.heartbeat_time && view.get_time() - *report.heartbeat_time <= kMaxClockReportAge;
    const bool has_left = server.is_replaced() || server.is_declared_lost() ||
                          server.mode() == pb::SERVER_MODE_DECOMMISSIONING;
    if (has_left && !is_recent) continue;
    times_by_host[server.address().substr(0, server.address().rfind(':'))].push_back(
        is_recent ? report.wall_time : microseconds());
  }
  std::vector<microseconds> host_times;
  for (auto& [host, times] : times_by_host)
    host_times.push_back(find_majority_time(std::move(times)));
  return find_majority_time(std::move(host_times));
}

MajorityClockService::MajorityClockService(LeaderGate& gate, CatalogReplica& replica,
                                           Coordinator& coordinator)
    : replica_(replica), coordinator_(coordinator) {
  gate.register_handler(kGetMajorityTimeMethod, Admission::kConfirmedLeader, *this,
                        &MajorityClockService::get_majority_time);
}

void MajorityClockService::get_majority_time(const pb::GetMajorityTimeRequest&,
                                             Reply<pb::GetMajorityTimeResponse> reply) {
  coordinator_.get_view().request_wall_times();
  pb::GetMajorityTimeResponse response;
  response.set_wall_time_us(
      compute_majority_time(replica_.get_catalog().get_servers(), coordinator_.get_view()).count());
  reply(response);
}

}  // namespace nyala
