// Passes a server's TableActivity to the masters, and the masters' names of tables to it.
#pragma once

#include "protocol/heartbeat.pb.h"
#include "server/monitoring/history_publisher.h"
#include "tserver/table_activity.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// The heartbeats drive it. Thread ownership: the event loop.
class ActivityReporter {
 public:
  /// The references must outlive this object.
  ActivityReporter(Environment& environment, TableActivity& activity,
                   const TabletRegistry& registry, const GroupLimits& groups, MasterClient& masters,
                   Address address);

  void prepare_heartbeat(pb::HeartbeatRequest& request);
  void apply_heartbeat(const pb::HeartbeatResponse& response);

 private:
  void remove_absent_tables();

  EventLoop& loop_;
  TableActivity& activity_;
  const TabletRegistry& registry_;
  const GroupLimits& groups_;
  MasterClient& masters_;
  const Address address_;
  HistoryPublisher publisher_;
  MonotonicTime next_report_time_;
  MonotonicTime next_removal_time_;
};

}  // namespace nyala
