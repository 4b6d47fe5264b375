// A tablet server's heartbeats to the leading master.
#pragma once

#include <atomic>
#include <set>

#include "protocol/master_client.h"
#include "server/cluster_member.h"
#include "server/fence/fence_store.h"
#include "server/process/metrics_summary.h"
#include "server/server_core.h"

namespace nyala {

/// Sends a heartbeat twice a second, and a few milliseconds after a replica has changed. At most
/// one is in flight. Thread ownership: the event loop.
class Heartbeater {
 public:
  /// `on_needs_registration` runs when this process is unknown to the masters or fenced. Heartbeats
  /// then stop until start_heartbeats is called again. All references must outlive this object.
  Heartbeater(ServerCore& core, MasterClient& master_client, TabletService& service,
              FenceStore& fence_store, std::function<void()> on_needs_registration);

  /// From now on, the server fetches timestamps while no master responds. The voters then report
  /// that it runs, so that no copy takes its place. Requires that the service has started.
  void watch_master_contact();
  /// Requires that the server has registered and its host has started.
  void start_heartbeats();
  /// Has the next heartbeat sent within a few milliseconds.
  void request_heartbeat();
  /// True from the start until the masters have given the timestamp tablet the voters that this
  /// server allows, or have been given some seconds for that.
  bool awaits_timestamp_voters() const { return awaits_timestamp_voters_; }
  void report_tablet(TabletId tablet_id);
  /// Like report_tablet, with a pb::TabletDescription.
  void describe_tablet(TabletId tablet_id);
  /// Reports that the replica is durably dropped.
  void report_dropped_tablet(TabletId tablet_id);
  /// These two enclose a drop. Until it is durable, the replica would be reported as absent, and
  /// the masters would take a drained tablet for a lost one.
  void suspend_reports(TabletId tablet_id) { suspended_tablets_.insert(tablet_id); }
  void resume_reports(TabletId tablet_id);
  /// See pb::ServerStatus.
  const std::string& get_exhausted_resource() const { return exhausted_resource_; }

 private:
  void schedule_heartbeat(Duration delay);
  void send_heartbeat();
  void add_report(pb::HeartbeatRequest& request, const ReplicaStatus& status);
  void add_disk_space(pb::HeartbeatRequest& request) const;
  void add_peers(pb::HeartbeatRequest& request) const;
  void add_statistics(pb::HeartbeatRequest& request);
  void add_tablet_statistics(pb::HeartbeatRequest& request, TabletId tablet_id);
  void handle_response(Result<pb::HeartbeatResponse> response);
  Duration choose_heartbeat_delay() const;
  bool is_starting() const;

  ServerCore& core_;
  EventLoop& loop_;
  MasterClient& master_client_;
  TabletService& service_;
  FenceStore& fence_store_;
  const std::function<void()> on_needs_registration_;

  /// Absent while heartbeats are stopped or one is in flight.
  TimerId timer_;
  MonotonicTime timer_deadline_;
  uint64_t sequence_ = 0;
  uint64_t retired_id_count_ = 0;
  uint64_t server_list_hash_ = 0;
  bool needs_full_report_ = true;
  bool needs_wall_time_ = false;
  bool is_master_reachable_ = true;
  bool awaits_timestamp_voters_ = true;
  /// Of the last call of start_heartbeats.
  MonotonicTime start_time_;
  /// Since the last watch_master_contact.
  bool has_response_ = true;
  std::string exhausted_resource_;
  std::set<TabletId> changed_tablets_;
  std::set<TabletId> described_tablets_;
  std::set<TabletId> dropped_tablets_;
  std::set<TabletId> suspended_tablets_;
  std::set<TabletId> led_tablets_;
  MonotonicTime next_statistics_time_;
  MetricsSummary metrics_summary_;
  /// Written by the executor.
  std::atomic<bool> is_disk_full_ = false;
};

}  // namespace nyala
