#include "server/heartbeat/heartbeater.h"

#include <spdlog/spdlog.h>

#include "common/version_gate.h"
#include "protocol/heartbeat_methods.h"
#include "server/heartbeat/membership_conversion.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 500ms;
/// Lets the changes of many replicas share one heartbeat.
constexpr Duration kReportDelay = 5ms;
/// For kStartDuration, a server that waits for the timestamp tablet asks the masters this often.
constexpr Duration kStartHeartbeatInterval = 25ms;
constexpr Duration kStartDuration = 5s;
constexpr Duration kStatisticsInterval = 2s;
constexpr Duration kHeartbeatTimeout = 5s;
constexpr uint64_t kMinFreeBytes = 256 << 20;
/// Below this, no replica can be created. An idle host does not notice that by itself.
constexpr uint64_t kMinUsableBytes = 64 << 10;

pb::ReplicaState convert_to_message(ReplicaState state) {
  switch (state) {
    case ReplicaState::kOpening:
      return pb::REPLICA_STATE_OPENING;
    case ReplicaState::kRunning:
      return pb::REPLICA_STATE_RUNNING;
    case ReplicaState::kCopying:
      return pb::REPLICA_STATE_COPYING;
    case ReplicaState::kFailed:
      return pb::REPLICA_STATE_FAILED;
    default:
      return pb::REPLICA_STATE_ABSENT;
  }
}

Replica* find_data_replica(ReplicaHost& host, TabletId tablet_id) {
  Replica* replica = host.find_replica(tablet_id);
  return replica == nullptr || is_timestamp_replica(*replica) ? nullptr : replica;
}

}  // namespace

Heartbeater::Heartbeater(ServerCore& core, MasterClient& master_client, TabletService& service,
                         FenceStore& fence_store, std::function<void()> on_needs_registration)
    : core_(core),
      loop_(core.get_environment().get_loop()),
      master_client_(master_client),
      service_(service),
      fence_store_(fence_store),
      on_needs_registration_(std::move(on_needs_registration)) {}

void Heartbeater::watch_master_contact() {
  if (!std::exchange(has_response_, false)) service_.fetch_timestamp();
  loop_.start_timer(2 * kHeartbeatInterval, [this] { watch_master_contact(); });
}

void Heartbeater::start_heartbeats() {
  start_time_ = loop_.get_monotonic_time();
  needs_full_report_ = true;
  schedule_heartbeat({});
}

void Heartbeater::report_tablet(TabletId tablet_id) {
  changed_tablets_.insert(tablet_id);
  request_heartbeat();
}

void Heartbeater::describe_tablet(TabletId tablet_id) {
  described_tablets_.insert(tablet_id);
  report_tablet(tablet_id);
}

void Heartbeater::request_heartbeat() {
  if (timer_ && is_master_reachable_) schedule_heartbeat(kReportDelay);
}

void Heartbeater::report_dropped_tablet(TabletId tablet_id) {
  dropped_tablets_.insert(tablet_id);
  report_tablet(tablet_id);
}

void Heartbeater::resume_reports(TabletId tablet_id) {
  suspended_tablets_.erase(tablet_id);
  report_tablet(tablet_id);
}

void Heartbeater::schedule_heartbeat(Duration delay) {
  const MonotonicTime deadline = loop_.get_monotonic_time() + delay;
  if (timer_) {
    if (timer_deadline_ <= deadline) return;
    loop_.cancel_timer(timer_);
  }
  timer_deadline_ = deadline;
  timer_ = loop_.start_timer(delay, [this] { send_heartbeat(); });
}

void Heartbeater::send_heartbeat() {
  timer_ = {};
  ReplicaHost& host = core_.get_host();
  // A server that cannot write is as useless as a dead one, so it lets the master replace it.
  if (host.is_disk_hung()) return schedule_heartbeat(kHeartbeatInterval);
  pb::HeartbeatRequest request;
  request.set_cluster_id(core_.get_cluster_id().value);
  request.set_server_id(core_.get_server_id().value);
  request.set_incarnation(core_.get_directory().get_identity().incarnation());
  request.set_sequence(++sequence_);
  request.set_durable_wal_position(host.get_wal_position().value);
  request.set_timestamp(host.get_last_timestamp().value);
  request.set_timestamp_tablet_id(fence_store_.get_saved_tablet_id().value);
  *request.mutable_master_evidence() = fence_store_.make_master_evidence();
  const pb::FenceRecord& fence = fence_store_.get_state().fence();
  request.mutable_fence()->set_epoch(fence.epoch());
  for (const ServerId fetcher_id : fence_store_.take_fetcher_ids()) {
    request.add_fetcher_ids(fetcher_id.value);
  }
  request.set_is_full_report(std::exchange(needs_full_report_, false));
  if (request.is_full_report()) {
    *request.mutable_fence() = fence;
    led_tablets_.clear();
    for (const ReplicaStatus& status : host.get_replica_statuses()) {
      if (status.state != ReplicaState::kTombstone) add_report(request, status);
    }
    // A new leading master would take an omitted replica for one that was lost before its drain.
    for (const TabletId tablet_id : host.list_dropped_tablets()) {
      if (suspended_tablets_.contains(tablet_id)) {
        add_report(request, {tablet_id, ReplicaState::kOpening});
      } else {
        dropped_tablets_.insert(tablet_id);
      }
    }
  } else {
    for (const TabletId tablet_id : changed_tablets_) {
      if (suspended_tablets_.contains(tablet_id)) continue;
      add_report(request, host.get_replica_status(tablet_id).value_or(
                              ReplicaStatus{tablet_id, ReplicaState::kDropped}));
    }
  }
  for (const TabletId tablet_id : dropped_tablets_) {
    pb::TabletReport& report = *request.add_tablets();
    report.set_tablet_id(tablet_id.value);
    report.set_state(pb::REPLICA_STATE_DROPPED);
  }
  changed_tablets_.clear();
  described_tablets_.clear();
  dropped_tablets_.clear();
  if (request.is_full_report() || loop_.get_monotonic_time() >= next_statistics_time_) {
    add_statistics(request);
  }
  request.set_is_slow(host.is_slow());
  if (needs_wall_time_)
    request.set_wall_time_us(core_.get_environment().get_loop().get_wall_time().count());
  *request.mutable_capacity() = service_.get_capacity();
  add_disk_space(request);
  request.set_rejects_entries(host.is_disk_full());
  request.set_retired_id_count(retired_id_count_);
  request.set_server_list_hash(server_list_hash_);
  request.mutable_open_scans()->Add(service_.get_open_scans().begin(),
                                    service_.get_open_scans().end());
  request.set_is_relayed(master_client_.is_relayed());
  request.set_relayed_connection_count(core_.get_rpc_server().count_relayed_connections());
  add_peers(request);
  service_.prepare_heartbeat(request);
  master_client_.send_call(kHeartbeatMethod, request, kHeartbeatTimeout,
                           std::bind_front(&Heartbeater::handle_response, this));
}

void Heartbeater::add_report(pb::HeartbeatRequest& request, const ReplicaStatus& status) {
  pb::TabletReport& report = *request.add_tablets();
  report.set_tablet_id(status.tablet_id.value);
  report.set_state(convert_to_message(status.state));
  report.set_term(status.term.value);
  report.set_is_leader(status.is_leader);
  report.set_is_waiting(status.is_waiting);
  report.set_is_catching_up(status.is_catching_up);
  report.set_last_index(status.last_index.value);
  report.set_last_term(status.last_term.value);
  *report.mutable_membership() = convert_to_message(status.configuration);
  report.set_is_membership_latest(!status.has_pending_configuration);
  report.set_has_committed_entry(status.commit_index.value != 0);
  for (const MemberProgress& progress : status.progress) {
    if (progress.is_caught_up) report.add_caught_up_ids(progress.server_id.value);
  }
  if (Replica* replica = find_data_replica(core_.get_host(), status.tablet_id)) {
    const TabletSummary summary = service_.get_tablet_summary(*replica);
    report.set_schema_version(summary.schema_version);
    report.set_logged_schema_version(summary.logged_schema_version);
    report.set_is_closed(summary.is_closed);
    if (summary.origin_id) {
      report.set_origin_id(summary.origin_id.value);
      report.set_subbucket(summary.subbucket);
    }
    if (described_tablets_.contains(status.tablet_id))
      *report.mutable_description() = service_.describe_tablet(*replica);
    report.set_split_state(service_.report_split_state(status.tablet_id));
    if ((report.split_state() == pb::SPLIT_STATE_IDLE ||
         report.split_state() == pb::SPLIT_STATE_PREPARED) &&
        status.applied_index >= status.configuration.index) {
      report.set_unsplit_membership_index(status.configuration.index.value);
    }
  }
  spdlog::debug(
      "replica: tablet_id={} state={} term={} is_leader={} last_index={} applied_index={} "
      "membership_index={}",
      status.tablet_id, std::string_view(pb::ReplicaState_Name(report.state())), status.term,
      status.is_leader, status.last_index, status.applied_index, status.configuration.index);
  if (status.is_leader) {
    // The masters must know the size of a tablet as soon as they can move it.
    if (led_tablets_.insert(status.tablet_id).second && !request.is_full_report()) {
      add_tablet_statistics(request, status.tablet_id);
    }
  } else {
    led_tablets_.erase(status.tablet_id);
  }
}

void Heartbeater::add_disk_space(pb::HeartbeatRequest& request) const {
  const auto get_available_bytes = [](uint64_t free_bytes) {
    return free_bytes - std::min(free_bytes, kMinFreeBytes);
  };
  const ReplicaHost& host = core_.get_host();
  const DiskReport report = host.get_disk_report();
  // The kernel answers this from memory.
  const uint64_t wal_free_bytes = core_.get_environment()
                                      .get_file_system()
                                      .get_free_bytes(core_.get_options().data_directory)
                                      .value_or(UINT64_MAX);
  uint64_t max_free_bytes = report.disks.empty() ? wal_free_bytes : 0;
  uint64_t available_bytes = get_available_bytes(max_free_bytes);
  for (const DiskStatus& disk : report.disks) {
    max_free_bytes = std::max(max_free_bytes, disk.free_bytes);
    available_bytes += get_available_bytes(disk.free_bytes);
    pb::DiskStatus& message = *request.mutable_capacity()->add_disks();
    message.set_path(disk.path);
    message.set_free_bytes(disk.free_bytes);
    message.set_replica_count(static_cast<uint32_t>(disk.replica_count));
    if (disk.failure) message.set_failure(disk.failure->message);
  }
  request.mutable_capacity()->set_available_disk_bytes(available_bytes);
  // The masters then repair the failed replicas on other servers.
  request.set_is_disk_full(is_disk_full_ || host.is_disk_full() || report.has_rejected_copy ||
                           (!report.disks.empty() && available_bytes == 0));
  request.set_rejects_replicas(std::min(wal_free_bytes, max_free_bytes) <
                               (host.is_disk_full() ? kMinFreeBytes : kMinUsableBytes));
}

void Heartbeater::add_peers(pb::HeartbeatRequest& request) const {
  for (const PeerStatus& peer : core_.get_host().get_peers()) {
    if (!peer.shares_group && !peer.is_relayed) continue;
    pb::PeerReport& report = *request.add_peers();
    report.set_server_id(peer.server_id.value);
    report.set_is_up(peer.is_alive);
    report.set_is_relayed(peer.is_relayed);
    report.set_wal_position(std::max(
        peer.wal_position.value, core_.get_stale_disk_detector().get_wal_position(peer.server_id)));
  }
}

void Heartbeater::add_statistics(pb::HeartbeatRequest& request) {
  next_statistics_time_ = loop_.get_monotonic_time() + kStatisticsInterval;
  core_.get_environment().get_executor().submit_task(TaskPriority::kLongScan, [this] {
    const Result<uint64_t> free_bytes = core_.get_environment().get_file_system().get_free_bytes(
        core_.get_options().data_directory);
    is_disk_full_ = free_bytes.value_or(0) < kMinFreeBytes;
  });
  for (const TabletId tablet_id : led_tablets_) add_tablet_statistics(request, tablet_id);
  if (core_.get_options().reports_metrics) {
    const std::vector<pb::Metric> metrics = metrics_summary_.summarize_metrics(
        core_.get_environment().get_metrics(), loop_.get_monotonic_time());
    request.mutable_metrics()->Add(metrics.begin(), metrics.end());
  }
}

void Heartbeater::add_tablet_statistics(pb::HeartbeatRequest& request, TabletId tablet_id) {
  Replica* replica = find_data_replica(core_.get_host(), tablet_id);
  if (replica == nullptr) return;
  const TabletSummary summary = service_.get_tablet_summary(*replica);
  pb::TabletStatistics& statistics = *request.add_statistics();
  statistics.set_tablet_id(tablet_id.value);
  statistics.set_row_count(summary.row_count);
  statistics.set_disk_bytes(summary.disk_bytes);
  statistics.set_pinned_bytes(summary.pinned_bytes);
  statistics.set_applied_bytes(summary.applied_bytes);
  statistics.set_row_bytes(summary.row_bytes);
  statistics.set_foreign_bytes(summary.foreign_bytes);
}

void Heartbeater::handle_response(Result<pb::HeartbeatResponse> response) {
  const bool was_reachable = std::exchange(is_master_reachable_, response.has_value());
  if (!response) {
    if (was_reachable) spdlog::warn("heartbeat failed: {}", response.error());
    needs_full_report_ = true;
    awaits_timestamp_voters_ = false;
    return schedule_heartbeat(kHeartbeatInterval);
  }
  has_response_ = true;
  if (!was_reachable) spdlog::info("heartbeats have resumed");
  if (response->needs_registration()) return on_needs_registration_();
  fence_store_.apply_heartbeat(*response);
  if (fence_store_.is_fenced()) {
    // The masters may have yet to adopt the record that fences this server.
    loop_.start_timer(kStartHeartbeatInterval, on_needs_registration_);
    return;
  }
  awaits_timestamp_voters_ &= response->is_timestamp_tablet_growing() && is_starting();

  core_.get_host().record_master_contact();
  core_.get_host().observe_server_timestamp({response->timestamp()});
  exhausted_resource_ = response->exhausted_resource();
  StaleDiskDetector& witness = core_.get_stale_disk_detector();
  witness.observe_catalog_version(response->catalog_version());
  witness.set_recovery_count(response->recovery_count());
  witness.observe_master_positions(response->master_positions());
  witness.set_master_addresses(
      {response->master_addresses().begin(), response->master_addresses().end()});
  core_.set_relay_addresses(
      {response->relay_addresses().begin(), response->relay_addresses().end()});
  if (const auto& addresses = response->server_addresses(); !addresses.empty()) {
    server_list_hash_ = response->server_list_hash();
    core_.relay_to_tablet_servers(
        [addresses](const Address& target) { return std::ranges::contains(addresses, target); });
  }
  master_client_.add_addresses(witness.get_master_addresses());
  service_.apply_heartbeat(*response);
  if (retired_id_count_ != response->retired_id_count()) {
    retired_id_count_ = response->retired_id_count();
    std::vector<TabletIdRange> ranges;
    for (const pb::IdRange& range : response->retired_ids()) {
      ranges.push_back({{range.first()}, {range.end()}});
    }
    core_.get_host().retire_tablets(ranges);
  }
  if (response->can_remove_suspect_data()) core_.get_directory().remove_suspect_data();
  needs_full_report_ = response->needs_full_report();
  needs_wall_time_ = response->needs_wall_time();
  schedule_heartbeat(choose_heartbeat_delay());
}

Duration Heartbeater::choose_heartbeat_delay() const {
  if (needs_full_report_ || !changed_tablets_.empty()) return kReportDelay;
  const bool is_waiting = awaits_timestamp_voters_ || fence_store_.awaits_takeover_fence();
  return is_waiting && is_starting() ? kStartHeartbeatInterval : kHeartbeatInterval;
}

bool Heartbeater::is_starting() const {
  return loop_.get_monotonic_time() - start_time_ < kStartDuration;
}

}  // namespace nyala
