// What the leading master has learned from heartbeats in its term. Sans-IO, and never persisted.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/data/partition.h"
#include "common/ids.h"
#include "master/catalog/catalog.pb.h"
#include "master/indexed_map.h"
#include "master/master_options.h"
#include "protocol/console.pb.h"

namespace nyala {

struct ReplicaView {
  ServerId server_id;
  /// Never REPLICA_STATE_ABSENT: such a replica has no view.
  pb::ReplicaState state = pb::REPLICA_STATE_OPENING;
  Term term;
  LogIndex last_index;
  Term last_term;
  bool is_leader = false;
  /// Absent if the replica has no data.
  std::optional<LogIndex> membership_index;
  uint32_t schema_version = 0;
  uint32_t logged_schema_version = 0;
  std::vector<ServerId> caught_up_ids;
  bool is_waiting = false;
  bool is_catching_up = false;
  bool is_closed = false;
  bool is_membership_latest = false;
  bool has_committed_entry = false;
  pb::SplitState split_state = pb::SPLIT_STATE_IDLE;
  uint64_t unsplit_membership_index = 0;
  /// When this master learned of `split_state`.
  MonotonicTime split_state_time;
};

struct TabletOrigin {
  /// 0 unless a split has created the tablet.
  TabletId tablet_id;
  Subbucket subbucket;
};

struct TabletView {
  std::vector<ReplicaView> replicas;
  /// The committed membership with the highest recovery epoch and index that was reported.
  pb::Membership newest_membership;
  uint64_t recovery_epoch = 0;
  /// Absent until a running replica is reported.
  std::optional<TabletOrigin> origin;
  /// Null until a replica has answered pb::TabletCommand::describe_tablet.
  std::shared_ptr<const pb::TabletDescription> description;
  uint64_t row_count = 0;
  uint64_t disk_bytes = 0;
  uint64_t pinned_bytes = 0;
  uint64_t row_bytes = 0;
  uint64_t foreign_bytes = 0;
  /// A leader has reported the three counts.
  bool has_statistics = false;
  UsageAverage average;

  /// Returns null if the server has reported no replica.
  const ReplicaView* find_replica(ServerId server_id) const;
};

struct PeerObservation {
  MonotonicTime time;
  bool is_up = false;
};

/// A link to a live peer over which no frames flow directly.
struct BrokenLink {
  MonotonicTime start_time;
  bool is_relayed = false;
};

struct GatewayView {
  MonotonicTime report_time;
  google::protobuf::RepeatedPtrField<pb::OpenScans> open_scans;
  /// Otherwise report_time is the start of this view.
  bool has_reported = true;
  /// Tells the processes apart that have one address, as after a restart or on several machines.
  uint64_t reader_id = 0;
  MonotonicTime first_report_time;
  pb::ProcessVersion version;
};

struct ServerView {
  std::optional<MonotonicTime> heartbeat_time;
  /// The last heartbeat was sent after this time, however long it was delayed.
  std::optional<MonotonicTime> previous_heartbeat_time;
  /// Its machine's own clock in that heartbeat, or 0.
  std::chrono::microseconds wall_time{};
  /// When it last became live.
  MonotonicTime arrival_time;
  uint64_t incarnation = 0;
  uint64_t sequence = 0;
  uint64_t wal_position = 0;
  /// The highest position that its peers have reported.
  uint64_t witnessed_wal_position = 0;
  /// What each of its peers has last reported of it.
  std::map<ServerId, PeerObservation> peer_observations;
  /// As of its own last heartbeat.
  std::map<ServerId, BrokenLink> broken_links;
  /// It reaches this master only through another one.
  bool is_relayed = false;
  uint32_t relayed_connection_count = 0;
  google::protobuf::RepeatedPtrField<pb::OpenScans> open_scans;
  /// Set while its disk is full or most of its peers cannot reach it.
  std::optional<MonotonicTime> stall_start_time;
  /// The views of its replicas are complete.
  bool has_full_report = false;
  bool is_disk_full = false;
  bool rejects_replicas = false;
  /// Set while it reports that it is slow.
  std::optional<MonotonicTime> slow_start_time;
  /// It has been slow for longer than shared machines often are.
  bool is_slow = false;
  /// Since its last heartbeat, the operator has ended the wait for its rack.
  bool is_repair_requested = false;
  pb::ServerCapacity capacity;
  /// As of the last full reconciliation pass. See pb::ServerStatus.
  std::string_view exhausted_resource;
  std::set<TabletId> tablet_ids;
  /// See pb::HeartbeatRequest.
  TabletId timestamp_tablet_id;
  /// When another server last reported that this one had fetched a timestamp from it.
  std::optional<MonotonicTime> fetch_time;
  /// Expired unless a registration of this server is proposed and not yet applied.
  std::weak_ptr<void> pending_registration;
  google::protobuf::RepeatedPtrField<pb::Metric> metrics;
};

class ClusterView {
 public:
  /// A link counts as broken only after this long, because a new one takes a moment to come up.
  static constexpr Duration kLinkSetupTime = std::chrono::seconds(1);

  ClusterView(const MasterOptions& options, MonotonicTime now)
      : options_(options),
        now_(now),
        creation_time_(now),
        start_time_(now),
        arrival_time_(now),
        heartbeat_time_(now) {}

  /// Sets the time for all other methods.
  void advance_time(MonotonicTime now) { now_ = now; }
  MonotonicTime get_time() const { return now_; }
  const MasterOptions& get_options() const { return options_; }

  /// Requires that the request's incarnation is the registered one.
  void apply_heartbeat(const pb::HeartbeatRequest& request);
  /// From now on, the servers are asked for ServerView::wall_time.
  void request_wall_times() { needs_wall_times_ = true; }
  bool needs_wall_times() const { return needs_wall_times_; }
  void apply_gateway_report(const pb::ReportGatewayRequest& report);
  /// Adds a gateway that has reported to an earlier leader.
  void add_unresponsive_gateway(const std::string& address) {
    gateways_.emplace(address, GatewayView{.report_time = now_, .has_reported = false});
  }
  /// ServerView::pending_registration expires with the last copy of the result.
  std::shared_ptr<void> begin_registration(ServerId server_id);
  /// Makes the server not live until its next heartbeat, because another process has replaced it.
  void mark_server_unresponsive(ServerId server_id);
  void request_repair(ServerId server_id) { servers_[server_id].is_repair_requested = true; }
  /// `resource` must be a literal.
  void set_exhausted_resource(ServerId server_id, std::string_view resource) {
    servers_[server_id].exhausted_resource = resource;
  }
  /// Forgets a membership that may have been reported by servers that are lost.
  void forget_membership(TabletId tablet_id) { tablets_[tablet_id].newest_membership.Clear(); }
  /// Forgets the dropped replicas of a tablet that the catalog no longer has.
  void remove_dropped_replicas(TabletId tablet_id);

  /// Returns the tablets whose replicas were reported or whose rows have doubled since the last
  /// call, with duplicates.
  std::vector<TabletId> take_changed_tablets() { return std::exchange(changed_tablet_ids_, {}); }

  /// These return an empty view for an unknown ID.
  const ServerView& get_server(ServerId server_id) const;
  const TabletView& get_tablet(TabletId tablet_id) const;
  const IndexedMap<TabletId, TabletView>& get_tablets() const { return tablets_; }

  /// By address. Includes those that went unresponsive in the last minutes, unless another has
  /// started at that address since.
  std::multimap<std::string, GatewayView> get_gateways() const;

  /// Returns the live peers to which a live server has had no direct link for `min_duration`.
  std::vector<ServerId> list_unreachable_peers(ServerId server_id, Duration min_duration) const;
  /// False if either server reports that no frames flow, not even through a relay.
  bool are_connected(ServerId first_id, ServerId second_id) const;
  /// True if the server has sent a full report and a recent heartbeat.
  bool is_server_live(ServerId server_id) const;
  /// True if the server is live, and has sent a heartbeat after `time`.
  bool has_reported_since(ServerId server_id, MonotonicTime time) const {
    return is_server_live(server_id) && get_server(server_id).previous_heartbeat_time > time;
  }
  /// True if a Raft peer reports the server as up, or it has fetched a timestamp, within the
  /// liveness timeout.
  bool is_server_heard_by_others(ServerId server_id) const;
  /// True if neither this master nor another server has heard it for the liveness
  /// timeout.
  bool is_server_unreachable(ServerId server_id) const;
  /// The time since the server's last heartbeat. It starts again after a time in which no server
  /// was heard, because then this master was paused or cut off, or the whole cluster was down.
  Duration get_idle_duration(ServerId server_id) const;
  /// True if the server is live, but for the whole grace period has had a full disk or has been cut
  /// off from most of its live peers.
  bool is_server_stalled(ServerId server_id) const;
  /// True during the first liveness timeout, in which a running process may not have reported yet.
  bool is_new() const { return now_ - creation_time_ < options_.liveness_timeout; }
  /// The time since a server last became live.
  Duration get_stable_duration() const { return now_ - arrival_time_; }
  /// Returns the replica on a live server that leads the highest term, or null.
  const ReplicaView* find_leader(const TabletView& tablet) const;
  /// True if the server is live and its replica is running.
  bool is_replica_healthy(const TabletView& tablet, ServerId server_id) const;
  /// True if the replica is healthy and is not catching up.
  bool is_replica_current(const TabletView& tablet, ServerId server_id) const {
    return is_replica_healthy(tablet, server_id) && !tablet.find_replica(server_id)->is_catching_up;
  }
  /// The highest clock value in any heartbeat. The master's own clock is never given to tablet
  /// servers or clients, so that it cannot drag cluster time along.
  Timestamp get_timestamp() const { return timestamp_; }

 private:
  bool is_gateway_listed(const std::string& address, const GatewayView& gateway) const;
  void apply_peer_reports(const pb::HeartbeatRequest& request);
  /// Forgets old observations, and returns true if most of the others say that the server is down.
  bool check_isolation(ServerView& server) const;
  void apply_report(ServerId server_id, const pb::TabletReport& report);
  /// Keeps a dropped replica, which is reported only once.
  void remove_replica(ServerId server_id, TabletId tablet_id);

  MasterOptions options_;
  MonotonicTime now_;
  MonotonicTime creation_time_;
  MonotonicTime start_time_;
  MonotonicTime arrival_time_;
  MonotonicTime heartbeat_time_;
  Timestamp timestamp_;
  bool needs_wall_times_ = false;
  IndexedMap<ServerId, ServerView> servers_;
  IndexedMap<TabletId, TabletView> tablets_;
  std::vector<TabletId> changed_tablet_ids_;
  std::multimap<std::string, GatewayView> gateways_;
};

}  // namespace nyala
