#include "replication/replica_host.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "replication/disk/disk_balancer.h"
#include "replication/log/follower_lag.h"
#include "replication/log/log_trimmer.h"
#include "replication/read/read_coordinator.h"
#include "replication/takeover/leader_balancer.h"
#include "replication/takeover/takeover_coordinator.h"

namespace nyala {
namespace {

/// Peers are told to send no more entries while the WAL queue exceeds this multiple of
/// ReplicaHostOptions::max_peer_queue_bytes.
constexpr uint64_t kCongestedWalFactor = 8;
/// A restarted server that is still behind after this long slows its peers' writers after all, or
/// it might never catch up.
constexpr uint64_t kMaxPressureExemptionTicks = 60 * kTicksPerFailureTimeout;
/// Leaderships return to a server only after it has been healthy for this long.
constexpr uint64_t kStableTicksBeforeLeading = 2 * kTicksPerFailureTimeout;
/// A server has missed more than a moment if a quarter of its replicas lag, and more than these,
/// which may be the copies that it receives.
constexpr size_t kMaxLaggingCount = 4;
/// An answer of the masters counts for this long.
constexpr uint64_t kMasterContactTicks = 3 * kTicksPerFailureTimeout / 2;
/// After an election among the masters, the servers find the leader within this time of each other.
constexpr uint64_t kMasterIsolationTicks = 3 * kTicksPerFailureTimeout;
/// A host whose WAL waits for space counts as hung once this many messages wait for the WAL.
constexpr size_t kMaxTasksAwaitingSpace = 10'000;
constexpr Duration kResignationPollInterval = std::chrono::milliseconds(5);

bool has_failed(const HostedReplica* replica) { return replica->get_failure().has_value(); }

class ReplicaHostImpl final : public ReplicaHost, private PeerTransport::Handler {
 public:
  ReplicaHostImpl(std::unique_ptr<HostContext> context, RpcServer& rpc_server,
                  std::vector<RecoveredReplica> recovered_replicas)
      : context_(std::move(context)),
        rpc_server_(rpc_server),
        copy_source_(*context_, std::bind_front(&ReplicaHostImpl::create_checkpoint, this)),
        copy_target_(*context_),
        log_trimmer_(*context_, replicas_),
        read_coordinator_(*context_, std::bind_front(&ReplicaHostImpl::find_running_replica, this)),
        takeovers_(*context_, std::bind_front(&ReplicaHostImpl::find_hosted_replica, this)),
        copy_rate_(get_gauge(context_->environment.get_metrics(),
                             "nyala_copy_limit_bytes_per_second",
                             "The current limit on replica copy traffic.")),
        failed_replicas_(get_gauge(context_->environment.get_metrics(), "nyala_failed_replicas",
                                   "Replicas that wait to be reopened or copied after an error.")),
        failed_disks_(get_gauge(context_->environment.get_metrics(), "nyala_failed_disks",
                                "Replica directories that cannot be written.")) {
    context_->attach_handler(*this, [this] { prepare_frames(); });
    is_recovering_ = !recovered_replicas.empty();
    for (RecoveredReplica& recovered : recovered_replicas) add_replica(std::move(recovered));
    update_group_members();
  }

  /// Finds the directories that no replica uses. Returns kCorruption if the WAL is missing.
  Result<void> find_unused_directories() {
    ASSIGN_OR_RETURN(
        unused_directories_,
        context_->disks.scan_disks(
            {.stop_replicas = std::bind_front(&ReplicaHostImpl::stop_disk_replicas, this),
             .is_directory_used = std::bind_front(&ReplicaHostImpl::is_directory_used, this)}));
    if (!unused_directories_.empty() && !get_wal_position()) {
      return make_error(ErrorCode::kCorruption, "{} has {} replicas, but the WAL is empty",
                        context_->options.directory, unused_directories_.size());
    }
    std::erase_if(unused_directories_, std::bind_front(&ReplicaHostImpl::is_directory_used, this));
    return {};
  }

  void start_replication(Task on_joined) override {
    for (const DirectoryName& name : std::exchange(unused_directories_, {})) {
      dispose_of_directory(name);
    }
    // The WAL is written before any directory is, so that a missing WAL is recognized.
    first_record_position_ = context_->clock->rewrite_clock_upper_bound();
    Task join = [this, on_joined = std::move(on_joined)]() mutable {
      join_groups();
      if (on_joined) on_joined();
    };
    context_->run_when_durable(first_record_position_, [this, join = std::move(join)]() mutable {
      context_->loop.start_timer(context_->clock->get_restart_delay(), std::move(join));
    });
    for (HostedReplica* replica : live_replicas_) replica->open_replica();
    handle_tick();
  }

  void begin_verification(bool has_lost_writes, Task on_durable) override {
    for (HostedReplica* replica : live_replicas_) replica->begin_verification(has_lost_writes);
    context_->run_when_durable(context_->clock->rewrite_clock_upper_bound(), std::move(on_durable));
  }

  void set_verification_horizon(TabletId horizon, TabletId lost_write_horizon) override {
    verification_horizon_ = horizon;
    lost_write_horizon_ = lost_write_horizon;
  }

  void trust_replicas() override {
    for (HostedReplica* replica : live_replicas_) replica->trust_state();
  }

  void resign_leaderships(Duration timeout, Task on_done) override {
    context_->is_resigning = true;
    bool has_leadership = false;
    for (HostedReplica* replica : live_replicas_) {
      has_leadership = replica->resign_leadership() || has_leadership;
    }
    if (!has_leadership || timeout <= Duration()) {
      return context_->loop.post_task(std::move(on_done));
    }
    context_->loop.start_timer(
        kResignationPollInterval, [this, deadline = context_->loop.get_monotonic_time() + timeout,
                                   on_done = std::move(on_done)]() mutable {
          resign_leaderships(deadline - context_->loop.get_monotonic_time(), std::move(on_done));
        });
  }

  void create_replica(TabletId tablet_id, Configuration configuration, std::string metadata,
                      CompletionCallback on_done) override {
    context_->run_when_durable(
        first_record_position_,
        [this, tablet_id, configuration = std::move(configuration), metadata = std::move(metadata),
         on_done = std::move(on_done)]() mutable {
          configuration.index = {};
          Result<void> validated = validate_configuration(configuration);
          if (!validated) return on_done(std::move(validated));
          get_or_add_replica(tablet_id).create_replica(std::move(configuration),
                                                       std::move(metadata), std::move(on_done));
        });
  }

  void add_vacant_replica(TabletId tablet_id) override { get_or_add_replica(tablet_id); }

  bool has_had_replica(TabletId tablet_id) const override {
    const HostedReplica* replica = find_hosted_replica(tablet_id);
    return replica != nullptr ? replica->has_had_data() : is_tablet_retired(tablet_id);
  }

  void remove_replica(TabletId tablet_id, LogIndex configuration_index,
                      CompletionCallback on_done) override {
    get_or_add_replica(tablet_id).remove_replica(configuration_index, std::move(on_done));
  }

  void discard_replica(TabletId tablet_id, CompletionCallback on_done) override {
    get_or_add_replica(tablet_id).discard_replica(std::move(on_done));
  }

  void drop_replica(TabletId tablet_id, CompletionCallback on_done) override {
    get_or_add_replica(tablet_id).drop_replica(std::move(on_done));
  }

  void retire_tablets(std::span<const TabletIdRange> ranges) override {
    context_->retired_tablets.add_ranges(ranges, [this] {
      for (HostedReplica* replica : live_replicas_) {
        if (replica->get_state() == ReplicaState::kTombstone &&
            context_->retired_tablets.contains_id(replica->get_tablet_id())) {
          replica->drop_replica([](const Result<void>&) {});
        }
      }
    });
  }

  bool is_tablet_retired(TabletId tablet_id) const override {
    return context_->retired_tablets.has_received_id(tablet_id);
  }

  void force_single_voter(TabletId tablet_id, LogIndex expected_index, uint64_t min_recovery_epoch,
                          CompletionCallback on_done) override {
    if (HostedReplica* replica = find_running_replica(tablet_id)) {
      return replica->force_single_voter(expected_index, min_recovery_epoch, std::move(on_done));
    }
    context_->defer_error(
        make_error(ErrorCode::kNotFound, "no replica of tablet_id={} is running", tablet_id)
            .error(),
        std::move(on_done));
  }

  Replica* find_replica(TabletId tablet_id) override { return find_running_replica(tablet_id); }

  std::vector<ReplicaStatus> get_replica_statuses() const override {
    std::vector<ReplicaStatus> statuses;
    for (const auto& [tablet_id, replica] : replicas_) {
      if (replica->get_state() != ReplicaState::kDropped) statuses.push_back(replica->get_status());
    }
    return statuses;
  }

  std::optional<ReplicaStatus> get_replica_status(TabletId tablet_id) const override {
    const HostedReplica* replica = find_hosted_replica(tablet_id);
    return replica == nullptr ? std::nullopt : std::optional(replica->get_status());
  }

  std::vector<TabletId> list_dropped_tablets() const override {
    std::vector<TabletId> tablet_ids;
    for (const auto& [tablet_id, replica] : replicas_) {
      if (replica->get_state() == ReplicaState::kDropped &&
          !context_->retired_tablets.contains_id(tablet_id)) {
        tablet_ids.push_back(tablet_id);
      }
    }
    return tablet_ids;
  }

  void confirm_leadership(std::span<const TabletId> tablet_ids, Duration timeout,
                          ReadCallback on_done) override {
    read_coordinator_.confirm_leadership(
        tablet_ids, timeout, [this, on_done = std::move(on_done)](Result<ReadGrant> grant) mutable {
          if (grant) add_former_peer_hints(grant->rejections);
          on_done(std::move(grant));
        });
  }

  void wait_until_safe(std::span<const TabletId> tablet_ids, Timestamp timestamp, Duration timeout,
                       ReadCallback on_done) override {
    read_coordinator_.wait_until_safe(tablet_ids, timestamp, timeout, std::move(on_done));
  }

  std::vector<TabletRejection> renew_closed_timestamp_limits(
      std::span<const TabletId> tablet_ids) override {
    return read_coordinator_.renew_closed_timestamp_limits(tablet_ids);
  }

  const Configuration* find_voter_configuration(TabletId tablet_id) const override {
    const HostedReplica* replica = find_hosted_replica(tablet_id);
    return replica == nullptr ? nullptr : replica->find_voter_configuration();
  }

  Timestamp read_clock() override {
    return context_->clock->is_synchronized() ? context_->clock->peek_timestamp() : Timestamp{};
  }
  bool is_disk_hung() const override { return get_health().is_disk_hung; }
  bool is_slow() const override {
    return context_->transport->get_own_condition() != ServerCondition::kNormal;
  }
  Result<void> check_health() const override {
    if (const std::optional<Error> error = context_->wal->get_blocking_error()) {
      return make_error(ErrorCode::kUnavailable, "the WAL cannot be written: {}",
                        get_error_name(error->code));
    }
    if (is_disk_hung()) return make_error(ErrorCode::kUnavailable, "the disk hangs");
    const auto failed = std::ranges::find_if(live_replicas_, has_failed);
    if (failed == live_replicas_.end()) return {};
    return make_error(ErrorCode::kUnavailable, "{} of {} replicas have failed, the first with {}",
                      std::ranges::count_if(live_replicas_, has_failed), live_replicas_.size(),
                      get_error_name((*failed)->get_failure()->code));
  }
  void record_master_contact() override {
    master_contact_end_tick_ = context_->tick_count + kMasterContactTicks;
  }
  void set_storage_full(bool is_full) override { context_->is_storage_full = is_full; }
  bool is_disk_full() const override { return context_->is_disk_full(); }
  DiskReport get_disk_report() const override { return context_->disks.get_report(); }
  Timestamp get_last_timestamp() const override { return context_->clock->get_last_timestamp(); }
  Timestamp get_max_entry_timestamp() const override { return context_->max_entry_timestamp; }

  void set_time_source(std::function<bool(TabletId)> request_time) override {
    context_->request_cluster_time = std::move(request_time);
  }

  void synchronize_clock(Timestamp cluster_time) override {
    context_->clock->synchronize_with_peer(cluster_time, HybridClock::kMaxWallClockSkew);
  }

  void observe_server_timestamp(Timestamp timestamp) override {
    if (timestamp <= kMaxTimestamp) context_->raise_entry_timestamp_floor(timestamp);
  }

  Result<void> check_client_timestamp(Timestamp timestamp) const override {
    return read_coordinator_.check_client_timestamp(timestamp);
  }

  void advance_clock_durably(Timestamp timestamp, Task on_durable) override {
    context_->clock->observe_timestamp(timestamp);
    const auto position = context_->clock->find_pending_clock_upper_bound(timestamp);
    // The clock upper bound may have been extended ahead of need.
    context_->schedule_flush();
    position ? context_->run_when_durable(*position, std::move(on_durable)) : on_durable();
  }

  WalPosition get_wal_position() const override { return context_->wal->get_durable_position(); }

  void set_relay_addresses(std::vector<Address> addresses) override {
    context_->transport->set_relay_addresses(std::move(addresses));
  }
  std::vector<Address> list_relay_addresses() const override {
    return context_->transport->list_relay_addresses();
  }
  std::vector<PeerStatus> get_peers() const override { return context_->transport->get_peers(); }

  void set_write_pressure(uint8_t percent) override { write_pressure_percent_ = percent; }
  uint8_t get_peer_write_pressure() const override {
    return context_->transport->get_peer_write_pressure();
  }
  double get_follower_lag() const override { return follower_lag_.get_max_lag(); }

  size_t get_log_memory_bytes() const override {
    return context_->cached_bytes + context_->applying_bytes + context_->wal->get_queued_bytes() +
           context_->stored_entry_count * sizeof(WalPosition);
  }

 private:
  HostedReplica& add_replica(RecoveredReplica recovered) {
    const TabletId tablet_id = recovered.record.tablet_id;
    auto& replica = replicas_[tablet_id];
    replica = std::make_unique<HostedReplica>(*context_, copy_target_, std::move(recovered));
    live_replicas_.push_back(replica.get());
    return *(replica_index_[tablet_id] = replica.get());
  }

  HostedReplica* find_hosted_replica(TabletId tablet_id) const {
    const auto found = replica_index_.find(tablet_id);
    return found == replica_index_.end() ? nullptr : found->second;
  }

  HostedReplica* find_running_replica(TabletId tablet_id) const {
    HostedReplica* replica = find_hosted_replica(tablet_id);
    return replica != nullptr && replica->is_running() ? replica : nullptr;
  }

  HostedReplica& get_or_add_replica(TabletId tablet_id) {
    HostedReplica* replica = find_hosted_replica(tablet_id);
    if (replica != nullptr) return *replica;
    const bool is_retired = context_->retired_tablets.contains_id(tablet_id);
    return add_replica(
        {.record = {.tablet_id = tablet_id,
                    .state = is_retired ? StoredState::kDropped : StoredState::kVacant,
                    .hard_state = {.is_unverified = tablet_id < verification_horizon_,
                                   .has_lost_writes = tablet_id < lost_write_horizon_}}});
  }

  void create_checkpoint(TabletId tablet_id, CheckpointCallback on_done) {
    if (HostedReplica* replica = find_hosted_replica(tablet_id)) {
      return replica->create_checkpoint(std::move(on_done));
    }
    on_done(make_error(ErrorCode::kNotFound, "this server has no tablet_id={}", tablet_id));
  }

  bool is_directory_used(DirectoryName name) const {
    const HostedReplica* replica = find_hosted_replica(name.first);
    return replica != nullptr && replica->get_directory_name() == name;
  }

  void dispose_of_directory(DirectoryName name) {
    const auto [tablet_id, directory_id] = name;
    const HostedReplica* replica = find_hosted_replica(tablet_id);
    const bool is_dropped = replica != nullptr ? replica->get_state() == ReplicaState::kDropped
                                               : context_->retired_tablets.contains_id(tablet_id);
    if (!is_dropped && copy_target_.adopt_directory(tablet_id, directory_id)) return;
    context_->disks.remove_directory(name);
  }

  bool stop_disk_replicas(size_t disk_index, const Error& error) {
    bool are_all_stopped = true;
    for (HostedReplica* replica : live_replicas_) {
      if (context_->disks.find_disk(replica->get_directory_name()) == disk_index) {
        replica->report_failure(error);
        are_all_stopped &= !replica->uses_files();
      }
    }
    return are_all_stopped;
  }

  void join_groups() {
    admit_logged_disk_generations();
    context_->transport->start_transport(rpc_server_);
    copy_source_.register_handlers(rpc_server_);
    rpc_server_.register_handler(
        kPingMethod, PeerRole::kReadOnly,
        [this](const SharedBytes&, const RpcResponder& responder) {
          responder.send_response(encode_condition(context_->transport->get_own_condition()));
        });
    rpc_server_.register_handler(
        kTakeoverMethod, PeerRole::kReadOnly,
        std::bind_front(&TakeoverCoordinator::handle_request, &takeovers_));
  }

  void handle_message(ServerId sender, TabletId tablet_id, const RaftMessage& message) override {
    if (HostedReplica* replica = find_hosted_replica(tablet_id)) [[likely]] {
      message.kind >= MessageKind::kTakeoverQuery
          ? takeovers_.handle_message(sender, *replica, message)
          : replica->handle_message(sender, message);
    } else if (message.kind == MessageKind::kCopyOffer ||
               // A member whose creation was missed votes with an empty log, or the group could be
               // left without a majority. A candidate whose own log is empty waits for the creation
               // instead.
               (message.kind == MessageKind::kPreVoteRequest && message.id.index)) {
      get_or_add_replica(tablet_id).handle_message(sender, message);
    } else if (message.kind == MessageKind::kAppend) {
      context_->transport->send_message(sender, tablet_id,
                                        {.kind = MessageKind::kCopyNeeded, .term = message.term});
    } else if (message.kind == MessageKind::kStateRequest &&
               !context_->retired_tablets.contains_id(tablet_id)) {
      context_->transport->send_message(sender, tablet_id,
                                        {.kind = MessageKind::kStateResponse,
                                         .round = message.round,
                                         .has_lost_writes = tablet_id < lost_write_horizon_});
    }
  }

  void handle_peer_down(ServerId server_id) override {
    for (HostedReplica* replica : live_replicas_) replica->handle_peer_down(server_id);
  }

  void handle_peer_up(ServerId server_id) override {
    for (HostedReplica* replica : live_replicas_) replica->handle_peer_up(server_id);
  }

  void schedule_flush() override { context_->schedule_flush(); }

  /// With these hints, a client finds a tablet that has moved although no master answers.
  void add_former_peer_hints(std::vector<TabletRejection>& rejections) {
    for (TabletRejection& rejection : rejections) {
      HostedReplica* replica = find_hosted_replica(rejection.tablet_id);
      if (rejection.code == ErrorCode::kNotFound && replica != nullptr)
        rejection.leader_hint = replica->choose_former_peer();
    }
  }

  /// Destroys the dropped replicas that need no record and that nothing refers to.
  void release_dropped_replicas() {
    std::erase_if(live_replicas_, [&](HostedReplica* replica) {
      if (replica->get_state() != ReplicaState::kDropped) return false;
      dropped_replicas_.emplace_back(replica, context_->tick_count);
      return true;
    });
    std::erase_if(dropped_replicas_, [&](const auto& dropped) {
      const auto [replica, drop_tick] = dropped;
      const TabletId tablet_id = replica->get_tablet_id();
      if (!context_->retired_tablets.contains_id(tablet_id) || replica->is_referenced() ||
          read_coordinator_.has_reads_through(drop_tick)) {
        return false;
      }
      replica_index_.erase(tablet_id);
      replicas_.erase(tablet_id);
      return true;
    });
  }

  void update_group_members() {
    std::vector<const Member*> members;
    const auto add_members = [&](const Configuration* configuration) {
      for (const Member& member : configuration->members) {
        if (member.server_id != context_->options.server_id) members.push_back(&member);
      }
    };
    for (HostedReplica* replica : live_replicas_)
      add_members(&replica->get_group().get_configuration());
    for (HostedReplica* replica : live_replicas_) {
      std::ranges::for_each(replica->get_group().list_reported_configurations(), add_members);
    }
    context_->transport->set_group_members(members);
    admit_logged_disk_generations();
  }

  void admit_logged_disk_generations() {
    for (HostedReplica* replica : live_replicas_) {
      for (const Member& member : replica->get_group().get_configuration().members) {
        if (member.disk_generation != 0 && member.server_id != context_->options.server_id)
          context_->options.admit_disk_generation(member.server_id, member.disk_generation, {});
      }
    }
  }

  ServerHealth get_health() const {
    const WriteAheadLog& wal = *context_->wal;
    const Duration stall_time = context_->get_tick_period() *
                                std::min(wal.get_stalled_tick_count(), unresponsive_tick_count_);
    const bool is_exempt = is_recovering_ && context_->tick_count < kMaxPressureExemptionTicks;
    return {.is_disk_hung = stall_time > context_->options.disk_hang_timeout,
            .is_disk_full = context_->is_disk_full(),
            .is_congested = wal.get_queued_bytes() >
                            kCongestedWalFactor * context_->options.max_peer_queue_bytes,
            .write_pressure_percent = is_exempt ? uint8_t{0} : write_pressure_percent_,
            .is_wal_reserve_low = wal.is_disk_full() && !wal.has_reserve_after(0),
            .has_master_contact = has_master_contact(),
            .leader_load = leader_balancer_.get_load()};
  }

  bool has_master_contact() const { return context_->tick_count < master_contact_end_tick_; }

  void detect_master_isolation() {
    const bool is_isolated =
        !has_master_contact() && context_->transport->has_peer_with_master_contact();
    isolated_tick_count_ = is_isolated ? isolated_tick_count_ + 1 : 0;
    context_->is_isolated_from_masters = isolated_tick_count_ >= kMasterIsolationTicks;
  }

  void prepare_frames() {
    if (std::exchange(context_->are_members_changed, false)) update_group_members();
    context_->transport->set_health(get_health());
    takeovers_.handle_flush();
  }

  void handle_tick() {
    context_->loop.start_timer(context_->get_tick_period(), [this] { handle_tick(); });
    ++context_->tick_count;
    context_->wal->handle_tick();
    count_unresponsive_ticks();
    if (!context_->transport->is_started()) return;
    context_->transport->handle_tick(context_->copy_throttle.is_copying());
    release_dropped_replicas();
    failed_replicas_.Set(static_cast<double>(std::ranges::count_if(live_replicas_, has_failed)));
    count_followed_groups();
    detect_master_isolation();
    for (HostedReplica* replica : live_replicas_) replica->handle_tick();
    update_stability();
    leader_balancer_.handle_tick(live_replicas_,
                                 context_->stable_tick_count >= kStableTicksBeforeLeading);
    // A host that knows a leader has compared its wall clock with its peers'.
    if (is_disk_full() && std::ranges::any_of(live_replicas_, &HostedReplica::has_leader)) {
      context_->clock->extend_clock_upper_bound_in_place(
          context_->options.on_clock_upper_bound_write);
    }
    log_trimmer_.handle_tick();
    follower_lag_.observe_replicas(*context_, replicas_);
    copy_source_.handle_tick();
    copy_target_.handle_tick();
    if (context_->tick_count % kTicksPerFailureTimeout == 0) poll_disks();
    if (const Duration round_trip = context_->transport->get_own_round_trip();
        round_trip != Duration()) {
      context_->copy_throttle.record_latency(CopyThrottle::Signal::kRoundTrip, round_trip,
                                             kProbesPerTick);
    }
    context_->copy_throttle.adjust_rate(context_->loop.get_monotonic_time());
    copy_rate_.Set(static_cast<double>(context_->copy_throttle.get_bytes_per_second()));
    context_->schedule_flush();
  }

  void poll_disks() {
    context_->disks.probe_disks();
    disk_balancer_.poll_replicas(live_replicas_);
    failed_disks_.Set(static_cast<double>(std::ranges::count_if(
        context_->disks.get_disks(), [](const auto& disk) { return disk.failure.has_value(); })));
  }

  /// A WAL that only waits for space does not make the host hung, as long as the clock upper bound
  /// file lets it confirm reads.
  void count_unresponsive_ticks() {
    ServerClock& clock = *context_->clock;
    const bool confirms_reads = context_->wal->is_awaiting_space() &&
                                context_->count_tasks_awaiting_sync() < kMaxTasksAwaitingSpace &&
                                !clock.find_pending_clock_upper_bound(clock.get_last_timestamp());
    unresponsive_tick_count_ = confirms_reads ? 0 : unresponsive_tick_count_ + 1;
  }

  void count_followed_groups() {
    context_->followed_group_counts.clear();
    for (HostedReplica* replica : live_replicas_) {
      if (!replica->is_leader()) continue;
      for (const Progress& progress : replica->get_group().get_progress()) {
        context_->followed_group_counts[progress.server_id] += progress.is_voter;
      }
    }
  }

  void update_stability() {
    const ServerHealth health = get_health();
    const size_t lagging_count =
        std::ranges::count_if(live_replicas_, &HostedReplica::is_catching_up);
    const bool is_behind = lagging_count > std::max(kMaxLaggingCount, live_replicas_.size() / 4);
    is_recovering_ |= is_behind;
    if (is_recovering_) leader_balancer_.restart_return();
    const bool is_catching_up =
        is_recovering_ && (is_behind || write_pressure_percent_ > 0 ||
                           std::ranges::any_of(live_replicas_, &HostedReplica::has_apply_backlog));
    const bool is_stable = !health.is_disk_hung && !health.is_disk_full && !health.is_congested &&
                           !is_catching_up && !context_->is_isolated_from_masters &&
                           context_->transport->get_own_condition() != ServerCondition::kStalled;
    context_->stable_tick_count = is_stable ? context_->stable_tick_count + 1 : 0;
    if (context_->stable_tick_count >= kStableTicksBeforeLeading) is_recovering_ = false;
  }

  const std::unique_ptr<HostContext> context_;
  RpcServer& rpc_server_;
  CopySource copy_source_;
  CopyTarget copy_target_;
  uint64_t master_contact_end_tick_ = 0;
  uint64_t isolated_tick_count_ = 0;
  ReplicaMap replicas_;
  absl::flat_hash_map<TabletId, HostedReplica*> replica_index_;
  /// Without the dropped ones, which have no periodic work, from the next tick on.
  std::vector<HostedReplica*> live_replicas_;
  /// With the tick at which each left live_replicas_.
  std::vector<std::pair<HostedReplica*, uint64_t>> dropped_replicas_;
  LogTrimmer log_trimmer_;
  FollowerLagMonitor follower_lag_;
  ReadCoordinator read_coordinator_;
  TakeoverCoordinator takeovers_;
  DiskBalancer disk_balancer_{*context_};
  LeaderBalancer leader_balancer_{*context_};
  std::vector<DirectoryName> unused_directories_;
  WalPosition first_record_position_;
  TabletId verification_horizon_;
  TabletId lost_write_horizon_;
  uint8_t write_pressure_percent_ = 0;
  size_t unresponsive_tick_count_ = 0;
  /// From a restart or an outage until the backlog is applied. Meanwhile the host asks for no
  /// leadership, and after a restart its write pressure is no reason for its peers to slow their
  /// writers.
  bool is_recovering_ = false;
  prometheus::Gauge& copy_rate_;
  prometheus::Gauge& failed_replicas_;
  prometheus::Gauge& failed_disks_;
};

}  // namespace

Result<std::unique_ptr<ReplicaHost>> ReplicaHost::open_host(Environment& environment,
                                                            RpcServer& rpc_server,
                                                            StateMachineFactory& factory,
                                                            ReplicaHostOptions options) {
  std::vector<RecoveredReplica> replicas;
  ASSIGN_OR_RETURN(std::unique_ptr<HostContext> context,
                   HostContext::open_context(environment, factory, std::move(options), replicas));
  auto host =
      std::make_unique<ReplicaHostImpl>(std::move(context), rpc_server, std::move(replicas));
  RETURN_IF_ERROR(host->find_unused_directories());
  return host;
}

}  // namespace nyala
