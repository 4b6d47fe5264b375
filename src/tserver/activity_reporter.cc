#include "tserver/activity_reporter.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(2);
constexpr Duration kRemovalInterval = std::chrono::minutes(1);

}  // namespace

ActivityReporter::ActivityReporter(Environment& environment, TableActivity& activity,
                                   const TabletRegistry& registry, const GroupLimits& groups,
                                   MasterClient& masters, Address address)
    : loop_(environment.get_loop()),
      activity_(activity),
      registry_(registry),
      groups_(groups),
      masters_(masters),
      address_(std::move(address)),
      publisher_(hash_bytes(address_, loop_.get_wall_time().count())),
      next_removal_time_(loop_.get_monotonic_time() + kRemovalInterval) {}

void ActivityReporter::prepare_heartbeat(pb::HeartbeatRequest& request) {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now < next_report_time_) return;
  next_report_time_ = now + kReportInterval;
  for (const TableId table_id : activity_.list_active_tables())
    request.add_active_table_ids(table_id.value);
  for (const HistoryRow& row : activity_.take_rows(address_, groups_))
    publisher_.add_row(loop_.get_wall_time(), row);
  publisher_.publish_rows(masters_);
  if (now < next_removal_time_) return;
  next_removal_time_ = now + kRemovalInterval;
  remove_absent_tables();
}

void ActivityReporter::apply_heartbeat(const pb::HeartbeatResponse& response) {
  for (const auto& table : response.table_names())
    activity_.set_table_name({table.table_id()}, table.name());
}

void ActivityReporter::remove_absent_tables() {
  std::vector<TableId> table_ids;
  for (const auto& [tablet_id, tablet] : registry_.get_tablets())
    table_ids.push_back(tablet->get_descriptor()->table_id);
  std::ranges::sort(table_ids);
  activity_.retain_tables(table_ids);
}

}  // namespace nyala
