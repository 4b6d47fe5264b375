#include "master/cluster_view.h"

#include <algorithm>
#include <bit>

#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

constexpr Duration kMinReportedSlowDuration = std::chrono::seconds(15);
/// A gateway holds no data, so one that stays away has probably been retired.
constexpr Duration kGatewayRetention = std::chrono::minutes(10);

template <class Id, class View>
const View& get_view_or_empty(const IndexedMap<Id, View>& views, Id id) {
  static const View kEmptyView;
  const auto view = views.find(id);
  return view == views.end() ? kEmptyView : view->second;
}

}  // namespace

const ReplicaView* TabletView::find_replica(ServerId server_id) const {
  const auto replica = std::ranges::find(replicas, server_id, &ReplicaView::server_id);
  return replica == replicas.end() ? nullptr : &*replica;
}

void ClusterView::apply_heartbeat(const pb::HeartbeatRequest& request) {
  if (now_ - std::exchange(heartbeat_time_, now_) > options_.liveness_timeout) start_time_ = now_;
  const ServerId server_id{request.server_id()};
  ServerView& server = servers_[server_id];
  const bool is_same_incarnation = request.incarnation() == server.incarnation;
  if (is_same_incarnation && request.sequence() <= server.sequence) return;
  const bool has_arrived = !is_same_incarnation || !is_server_live(server_id);
  if (has_arrived) server.arrival_time = arrival_time_ = now_;
  apply_peer_reports(request);
  if (!check_isolation(server) && !request.rejects_entries()) {
    server.stall_start_time.reset();
  } else if (has_arrived || !server.stall_start_time) {
    server.stall_start_time = now_;
  }
  // A gap means that another master received a report.
  server.has_full_report =
      request.is_full_report() ||
      (server.has_full_report && is_same_incarnation && request.sequence() == server.sequence + 1);
  server.previous_heartbeat_time = std::exchange(server.heartbeat_time, now_);
  server.wall_time = std::chrono::microseconds(request.wall_time_us());
  server.is_disk_full = request.is_disk_full();
  server.rejects_replicas = request.rejects_replicas();
  server.slow_start_time =
      request.is_slow() ? std::optional(server.slow_start_time.value_or(now_)) : std::nullopt;
  server.is_slow = now_ - server.slow_start_time.value_or(now_) >= kMinReportedSlowDuration;
  server.is_repair_requested = false;
  server.capacity = request.capacity();
  server.is_relayed = request.is_relayed();
  server.relayed_connection_count = request.relayed_connection_count();
  server.open_scans = request.open_scans();
  server.incarnation = request.incarnation();
  server.sequence = request.sequence();
  server.timestamp_tablet_id = {request.timestamp_tablet_id()};
  for (const uint64_t fetcher_id : request.fetcher_ids()) servers_[{fetcher_id}].fetch_time = now_;
  server.wal_position = std::max(server.wal_position, request.durable_wal_position());
  if (!request.metrics().empty()) server.metrics = request.metrics();
  timestamp_ = std::max(timestamp_, Timestamp{request.timestamp()});
  if (request.is_full_report()) {
    for (const TabletId tablet_id : std::set(server.tablet_ids)) {
      remove_replica(server_id, tablet_id);
    }
  }
  for (const pb::TabletReport& report : request.tablets()) apply_report(server_id, report);
  for (const pb::TabletStatistics& statistics : request.statistics()) {
    if (const auto tablet = tablets_.find({statistics.tablet_id()}); tablet != tablets_.end()) {
      if (std::bit_width(statistics.row_count()) > std::bit_width(tablet->second.row_count))
        changed_tablet_ids_.push_back(tablet->first);
      tablet->second.row_count = statistics.row_count();
      tablet->second.disk_bytes = statistics.disk_bytes();
      tablet->second.pinned_bytes = statistics.pinned_bytes();
      tablet->second.row_bytes = statistics.row_bytes();
      tablet->second.foreign_bytes = statistics.foreign_bytes();
      tablet->second.has_statistics = true;
      tablet->second.average.add_report(now_, server_id, statistics.disk_bytes(),
                                        statistics.applied_bytes(),
                                        options_.usage_averaging_period);
    }
  }
}

void ClusterView::apply_peer_reports(const pb::HeartbeatRequest& request) {
  auto& broken_links = servers_[{request.server_id()}].broken_links;
  const auto previous_links = std::exchange(broken_links, {});
  for (const pb::PeerReport& report : request.peers()) {
    const ServerId peer_id{report.server_id()};
    if ((!report.is_up() || report.is_relayed()) && is_server_live(peer_id)) {
      const auto previous = previous_links.find(peer_id);
      broken_links[peer_id] = {
          previous == previous_links.end() ? now_ : previous->second.start_time, report.is_up()};
    }
    ServerView& peer = servers_[peer_id];
    peer.witnessed_wal_position = std::max(peer.witnessed_wal_position, report.wal_position());
    peer.peer_observations[{request.server_id()}] = {now_, report.is_up()};
  }
}

void ClusterView::apply_gateway_report(const pb::ReportGatewayRequest& report) {
  const auto find_gateway = [&](const auto& is_match) -> GatewayView* {
    const auto [first, end] = gateways_.equal_range(report.address());
    const auto entry =
        std::find_if(first, end, [&](const auto& other) { return is_match(other.second); });
    return entry != end ? &entry->second : nullptr;
  };
  GatewayView* gateway = find_gateway([&](const GatewayView& other) {
    return other.has_reported && other.reader_id == report.reader_id();
  });
  if (gateway == nullptr) {
    std::erase_if(gateways_, [this](const auto& entry) {
      return !is_gateway_listed(entry.first, entry.second) &&
             now_ - entry.second.report_time > options_.liveness_timeout;
    });
    gateway = find_gateway(std::not_fn(&GatewayView::has_reported));
    if (gateway == nullptr) gateway = &gateways_.emplace(report.address(), GatewayView{})->second;
    *gateway = {.reader_id = report.reader_id(), .first_report_time = now_};
  }
  gateway->report_time = now_;
  gateway->open_scans = report.open_scans();
  gateway->version = report.version();
}

bool ClusterView::is_gateway_listed(const std::string& address, const GatewayView& gateway) const {
  const auto [first, end] = gateways_.equal_range(address);
  return now_ - gateway.report_time <= kGatewayRetention &&
         (!gateway.has_reported || std::none_of(first, end, [&](const auto& other) {
           return other.second.first_report_time > gateway.report_time;
         }));
}

std::multimap<std::string, GatewayView> ClusterView::get_gateways() const {
  return {std::from_range, gateways_ | std::views::filter([this](const auto& entry) {
                             return is_gateway_listed(entry.first, entry.second);
                           })};
}

std::vector<ServerId> ClusterView::list_unreachable_peers(ServerId server_id,
                                                          Duration min_duration) const {
  std::vector<ServerId> peer_ids;
  for (const auto& [peer_id, link] : get_server(server_id).broken_links) {
    // A server that has stopped counts as live for some seconds.
    const auto is_running = [&](ServerId id) {
      return is_server_live(id) && get_server(id).heartbeat_time > link.start_time;
    };
    if (now_ - link.start_time >= min_duration && is_running(server_id) && is_running(peer_id)) {
      peer_ids.push_back(peer_id);
    }
  }
  return peer_ids;
}

bool ClusterView::are_connected(ServerId first_id, ServerId second_id) const {
  const auto reports_down = [&](ServerId server_id, ServerId peer_id) {
    const auto& links = get_server(server_id).broken_links;
    const auto link = links.find(peer_id);
    return link != links.end() && !link->second.is_relayed &&
           now_ - link->second.start_time >= kLinkSetupTime;
  };
  return !reports_down(first_id, second_id) && !reports_down(second_id, first_id);
}

bool ClusterView::check_isolation(ServerView& server) const {
  std::erase_if(server.peer_observations, [&](const auto& entry) {
    return now_ - entry.second.time > options_.liveness_timeout;
  });
  const size_t down_count = std::ranges::count_if(
      server.peer_observations, [](const auto& entry) { return !entry.second.is_up; });
  return 2 * down_count > server.peer_observations.size();
}

void ClusterView::apply_report(ServerId server_id, const pb::TabletReport& report) {
  const TabletId tablet_id{report.tablet_id()};
  if (report.state() == pb::REPLICA_STATE_ABSENT) return remove_replica(server_id, tablet_id);
  ReplicaView replica{.server_id = server_id,
                      .state = report.state(),
                      .term = {report.term()},
                      .last_index = {report.last_index()},
                      .last_term = {report.last_term()},
                      .is_leader = report.is_leader(),
                      .schema_version = report.schema_version(),
                      .logged_schema_version = report.logged_schema_version(),
                      .is_waiting = report.is_waiting(),
                      .is_catching_up = report.is_catching_up(),
                      .is_closed = report.is_closed(),
                      .is_membership_latest = report.is_membership_latest(),
                      .has_committed_entry = report.has_committed_entry(),
                      .split_state = report.split_state(),
                      .unsplit_membership_index = report.unsplit_membership_index()};
  for (const uint64_t id : report.caught_up_ids()) replica.caught_up_ids.push_back({id});
  TabletView& tablet = tablets_[tablet_id];
  if (report.state() == pb::REPLICA_STATE_RUNNING && (!tablet.origin || report.origin_id() != 0))
    tablet.origin = {{report.origin_id()}, {report.subbucket()}};
  if (report.has_description() && !(tablet.description && tablet.description->has_is_open()))
    tablet.description = std::make_shared<const pb::TabletDescription>(report.description());
  if (!report.membership().members().empty()) {
    replica.membership_index = LogIndex{report.membership().index()};
    const uint64_t recovery_epoch = get_recovery_epoch(replica.last_term);
    if (std::pair(recovery_epoch, report.membership().index()) >
            std::pair(tablet.recovery_epoch, tablet.newest_membership.index()) ||
        tablet.newest_membership.members().empty()) {
      tablet.newest_membership = report.membership();
      tablet.recovery_epoch = recovery_epoch;
    }
  }
  const ReplicaView* previous = tablet.find_replica(server_id);
  replica.split_state_time = previous != nullptr && previous->split_state == replica.split_state
                                 ? previous->split_state_time
                                 : get_time();
  std::erase_if(tablet.replicas,
                [&](const ReplicaView& old) { return old.server_id == server_id; });
  tablet.replicas.push_back(std::move(replica));
  servers_[server_id].tablet_ids.insert(tablet_id);
  changed_tablet_ids_.push_back(tablet_id);
}

void ClusterView::remove_replica(ServerId server_id, TabletId tablet_id) {
  changed_tablet_ids_.push_back(tablet_id);
  servers_[server_id].tablet_ids.erase(tablet_id);
  if (const auto tablet = tablets_.find(tablet_id); tablet != tablets_.end()) {
    std::erase_if(tablet->second.replicas, [&](const ReplicaView& replica) {
      return replica.server_id == server_id && replica.state != pb::REPLICA_STATE_DROPPED;
    });
  }
}

std::shared_ptr<void> ClusterView::begin_registration(ServerId server_id) {
  std::weak_ptr<void>& pending = servers_[server_id].pending_registration;
  std::shared_ptr<void> token = pending.expired() ? std::make_shared<bool>() : pending.lock();
  pending = token;
  return token;
}

void ClusterView::mark_server_unresponsive(ServerId server_id) {
  servers_[server_id].has_full_report = false;
}

void ClusterView::remove_dropped_replicas(TabletId tablet_id) {
  std::vector<ReplicaView>& replicas = tablets_.at(tablet_id).replicas;
  std::erase_if(replicas, [&](const ReplicaView& replica) {
    if (replica.state != pb::REPLICA_STATE_DROPPED) return false;
    servers_[replica.server_id].tablet_ids.erase(tablet_id);
    return true;
  });
  if (replicas.empty()) tablets_.erase(tablet_id);
}

const ServerView& ClusterView::get_server(ServerId server_id) const {
  return get_view_or_empty(servers_, server_id);
}

const TabletView& ClusterView::get_tablet(TabletId tablet_id) const {
  return get_view_or_empty(tablets_, tablet_id);
}

bool ClusterView::is_server_live(ServerId server_id) const {
  const ServerView& server = get_server(server_id);
  return server.has_full_report && now_ - *server.heartbeat_time < options_.liveness_timeout;
}

bool ClusterView::is_server_heard_by_others(ServerId server_id) const {
  const ServerView& server = get_server(server_id);
  const MonotonicTime min_time = now_ - options_.liveness_timeout;
  return server.fetch_time >= min_time ||
         std::ranges::any_of(server.peer_observations, [&](const auto& entry) {
           return entry.second.is_up && entry.second.time >= min_time;
         });
}

bool ClusterView::is_server_unreachable(ServerId server_id) const {
  return get_idle_duration(server_id) > options_.liveness_timeout &&
         !is_server_heard_by_others(server_id);
}

bool ClusterView::is_server_stalled(ServerId server_id) const {
  const std::optional<MonotonicTime>& start_time = get_server(server_id).stall_start_time;
  return start_time && now_ - *start_time > options_.repair_grace_period &&
         is_server_live(server_id);
}

Duration ClusterView::get_idle_duration(ServerId server_id) const {
  return now_ - std::max(start_time_, get_server(server_id).heartbeat_time.value_or(start_time_));
}

const ReplicaView* ClusterView::find_leader(const TabletView& tablet) const {
  const ReplicaView* leader = nullptr;
  Term highest_term;
  for (const ReplicaView& replica : tablet.replicas) {
    // A replica that campaigned just before it was removed or lost keeps a term that no leader of
    // the group will ever have to exceed.
    const auto& members = tablet.newest_membership.members();
    const bool is_member =
        members.empty() ||
        std::ranges::contains(members, replica.server_id.value, &pb::Member::server_id);
    if (is_member && is_server_live(replica.server_id))
      highest_term = std::max(highest_term, replica.term);
  }
  for (const ReplicaView& replica : tablet.replicas) {
    if (replica.is_leader && replica.term == highest_term && is_server_live(replica.server_id)) {
      leader = &replica;
    }
  }
  return leader;
}

bool ClusterView::is_replica_healthy(const TabletView& tablet, ServerId server_id) const {
  const ReplicaView* replica = tablet.find_replica(server_id);
  return replica != nullptr && replica->state == pb::REPLICA_STATE_RUNNING &&
         is_server_live(server_id);
}

}  // namespace nyala
