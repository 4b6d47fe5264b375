#include "replication/replica_host.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "replication/log/host_files.h"
#include "replication/log/log_trimmer.h"
#include "replication/read/read_coordinator.h"

namespace nyala {
namespace {

/// Peers are told to send no more entries while the WAL queue exceeds this multiple of
/// ReplicaHostOptions::max_peer_queue_bytes.
constexpr uint64_t kCongestedWalFactor = 8;
/// A restarted server that is still behind after this long slows its peers' writers after all, or
/// it might never catch up.
constexpr uint64_t kMaxPressureExemptionTicks = 60 * kTicksPerFailureTimeout;
/// Leaderships return to a server only after it has been healthy for this long, a few per tick.
constexpr uint64_t kStableTicksBeforeLeading = 2 * kTicksPerFailureTimeout;
constexpr size_t kLeadershipRequestsPerTick = 2;
/// They leave a slow server this many times faster.
constexpr size_t kSlowLeaderSpeedup = 32;
/// A host whose WAL waits for space counts as hung once this many messages wait for the WAL.
constexpr size_t kMaxTasksAwaitingSpace = 10'000;
constexpr Duration kResignationPollInterval = std::chrono::milliseconds(5);

bool has_failed(const HostedReplica* replica) { return replica->get_failure().has_value(); }

class ReplicaHostImpl final : public ReplicaHost,
                              private PeerTransport::Handler,
                              private ReplicaOwner {
 public:
  ReplicaHostImpl(Environment& environment, RpcServer& rpc_server, StateMachineFactory& factory,
                  ReplicaHostOptions options, std::unique_ptr<HostFiles> files,
                  std::vector<RecoveredReplica> recovered_replicas)
      : environment_(environment),
        loop_(environment.get_loop()),
        rpc_server_(rpc_server),
        factory_(factory),
        options_(std::move(options)),
        files_(std::move(files)),
        wal_(files_->get_wal()),
        clock_(files_->get_clock()),
        retired_tablets_(files_->get_retired_tablets()),
        scheduler_(loop_, wal_, options_.hedge_delay, [this] { send_frames(); }),
        transport_(environment, options_, clock_, wal_, *this),
        directories_(environment, options_.directory),
        copy_throttle_(options_.min_copy_bytes_per_second, options_.max_copy_bytes_per_second),
        copy_source_(environment, options_.server_id, clock_, copy_throttle_,
                     std::bind_front(&ReplicaHostImpl::create_checkpoint, this)),
        copy_target_(environment, factory, clock_, transport_, copy_throttle_, directories_),
        log_stores_(environment, wal_, options_.max_peer_queue_bytes / 2),
        log_appliers_(scheduler_, options_.max_unapplied_bytes),
        log_trimmer_(environment, wal_, clock_, scheduler_, options_.wal_target_bytes, replicas_),
        read_coordinator_(loop_, options_, scheduler_, clock_,
                          std::bind_front(&ReplicaHostImpl::find_running_replica, this)),
        copy_rate_(get_gauge(environment.get_metrics(), "nyala_copy_limit_bytes_per_second",
                             "The current limit on replica copy traffic.")),
        failed_replicas_(get_gauge(environment.get_metrics(), "nyala_failed_replicas",
                                   "Replicas that wait to be reopened or copied after an error.")),
        elections_won_(get_counter(environment.get_metrics(), "nyala_raft_elections_won_total",
                                   "Times that a replica on this server became leader.")),
        replica_failures_(
            get_counter(environment.get_metrics(), "nyala_replica_failures_total",
                        "Times that a replica stopped or did not open because of an error.")) {
    files_->set_write_callback(std::bind_front(&ReplicaHostImpl::handle_wal_write, this));
    is_recovering_ = !recovered_replicas.empty();
    for (RecoveredReplica& recovered : recovered_replicas) add_replica(std::move(recovered));
    update_group_members();
  }

  /// Finds the directories that no replica uses. Returns kCorruption if the WAL is missing.
  Result<void> find_unused_directories() {
    FileSystem& file_system = environment_.get_file_system();
    const std::string& parent = directories_.get_parent_path();
    RETURN_IF_ERROR(file_system.create_directories(parent));
    ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_directory(parent));
    if (!names.empty() && !get_wal_position()) {
      return make_error(ErrorCode::kCorruption, "{} has {} replicas, but the WAL is empty", parent,
                        names.size());
    }
    unused_directory_names_.insert_range(names);
    for (const auto& [tablet_id, replica] : replicas_) {
      unused_directory_names_.erase(make_directory_name(tablet_id, replica->get_directory_id()));
    }
    return {};
  }

  void start_replication(Task on_joined) override {
    for (const std::string& name : std::exchange(unused_directory_names_, {})) {
      dispose_of_directory(name);
    }
    // The WAL is written before any directory is, so that a missing WAL is recognized.
    first_record_position_ = clock_.rewrite_ceiling();
    Task join = [this, on_joined = std::move(on_joined)]() mutable {
      join_groups();
      if (on_joined) on_joined();
    };
    scheduler_.run_when_durable(first_record_position_, [this, join = std::move(join)]() mutable {
      loop_.start_timer(clock_.get_restart_delay(), std::move(join));
    });
    for (HostedReplica* replica : live_replicas_) replica->open_replica();
    handle_tick();
  }

  void begin_verification(DiskEvidence evidence, Task on_durable) override {
    for (HostedReplica* replica : live_replicas_) replica->begin_verification(evidence);
    scheduler_.run_when_durable(clock_.rewrite_ceiling(), std::move(on_durable));
  }

  void set_verification_horizon(TabletId next_tablet_id) override {
    verification_horizon_ = next_tablet_id;
  }

  void trust_replicas() override {
    for (HostedReplica* replica : live_replicas_) replica->trust_state();
  }

  void resign_leaderships(Duration timeout, Task on_done) override {
    is_resigning_ = true;
    bool has_leadership = false;
    for (HostedReplica* replica : live_replicas_) {
      has_leadership = replica->resign_leadership() || has_leadership;
    }
    if (!has_leadership || timeout <= Duration()) {
      return loop_.post_task(std::move(on_done));
    }
    loop_.start_timer(
        kResignationPollInterval, [this, deadline = loop_.get_monotonic_time() + timeout,
                                   on_done = std::move(on_done)]() mutable {
          resign_leaderships(deadline - loop_.get_monotonic_time(), std::move(on_done));
        });
  }

  void create_replica(TabletId tablet_id, Configuration configuration, std::string metadata,
                      CompletionCallback on_done) override {
    scheduler_.run_when_durable(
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

  void remove_replica(TabletId tablet_id, LogIndex configuration_index,
                      CompletionCallback on_done) override {
    get_or_add_replica(tablet_id).remove_replica(configuration_index, std::move(on_done));
  }

  void drop_replica(TabletId tablet_id, CompletionCallback on_done) override {
    get_or_add_replica(tablet_id).drop_replica(std::move(on_done));
  }

  void retire_tablets(std::span<const TabletIdRange> ranges) override {
    retired_tablets_.add_ranges(ranges, [this] {
      for (HostedReplica* replica : live_replicas_) {
        if (replica->get_state() == ReplicaState::kTombstone &&
            retired_tablets_.contains_id(replica->get_tablet_id())) {
          replica->drop_replica([](const Result<void>&) {});
        }
      }
    });
  }

  bool is_tablet_retired(TabletId tablet_id) const override {
    return retired_tablets_.contains_id(tablet_id);
  }

  void force_sole_voter(TabletId tablet_id, LogIndex expected_index,
                        CompletionCallback on_done) override {
    if (HostedReplica* replica = find_running_replica(tablet_id)) {
      return replica->force_sole_voter(expected_index, std::move(on_done));
    }
    scheduler_.defer_error(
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

  void confirm_leadership(std::span<const TabletId> tablet_ids, Duration timeout,
                          ReadCallback on_done) override {
    read_coordinator_.confirm_leadership(tablet_ids, timeout, std::move(on_done));
  }

  void wait_until_safe(std::span<const TabletId> tablet_ids, Timestamp timestamp, Duration timeout,
                       ReadCallback on_done) override {
    read_coordinator_.wait_until_safe(tablet_ids, timestamp, timeout, std::move(on_done));
  }

  void wait_until_latest(std::span<const TabletId> tablet_ids, Duration timeout,
                         ReadCallback on_done) override {
    read_coordinator_.wait_until_latest(tablet_ids, timeout, std::move(on_done));
  }

  VoterReport report_voter_states(std::span<const TabletId> tablet_ids) override {
    return read_coordinator_.report_voter_states(tablet_ids);
  }

  Timestamp read_clock() override { return clock_.peek_timestamp(); }
  bool is_disk_hung() const override { return get_health().is_disk_hung; }
  bool is_slow() const override { return transport_.is_server_slow(options_.server_id); }
  Result<void> check_health() const override {
    if (const std::optional<Error> error = wal_.get_blocking_error()) {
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
  void set_storage_full(bool is_full) override { is_storage_full_ = is_full; }
  bool is_disk_full() const override { return is_storage_full_ || wal_.is_disk_full(); }
  Timestamp get_last_timestamp() const override { return clock_.get_last_timestamp(); }

  void observe_server_timestamp(Timestamp timestamp) override {
    if (timestamp <= kMaxTimestamp) clock_.observe_timestamp(timestamp);
  }

  Result<void> observe_client_timestamp(Timestamp timestamp) override {
    return read_coordinator_.observe_client_timestamp(timestamp);
  }

  WalPosition get_wal_position() const override { return wal_.get_durable_position(); }

  void set_relay_addresses(std::vector<Address> addresses) override {
    transport_.set_relay_addresses(std::move(addresses));
  }
  std::vector<PeerStatus> get_peers() const override { return transport_.get_peers(); }

  void set_write_pressure(uint8_t percent) override { write_pressure_percent_ = percent; }
  uint8_t get_peer_write_pressure() const override { return transport_.get_peer_write_pressure(); }

  size_t get_log_memory_bytes() const override {
    return cached_bytes_ + log_appliers_.get_applying_bytes() + wal_.get_queued_bytes() +
           log_stores_.get_memory_bytes();
  }

 private:
  bool is_resigning() const override { return is_resigning_; }
  uint32_t get_followed_group_count(ServerId server_id) const override {
    const auto found = followed_group_counts_.find(server_id);
    return found == followed_group_counts_.end() ? 0 : found->second;
  }
  size_t get_cached_bytes() const override { return cached_bytes_; }
  void update_cached_bytes(size_t previous_bytes, size_t current_bytes) override {
    cached_bytes_ += current_bytes - previous_bytes;
  }
  void handle_configuration_change() override { are_members_changed_ = true; }
  void record_election() override { elections_won_.Increment(); }
  void record_failure() override { replica_failures_.Increment(); }

  HostedReplica& add_replica(RecoveredReplica recovered) {
    const TabletId tablet_id = recovered.record.tablet_id;
    auto& replica = replicas_[tablet_id];
    const ReplicaDependencies dependencies{*this,        environment_, options_,    factory_,
                                           wal_,         clock_,       scheduler_,  transport_,
                                           directories_, copy_target_, log_stores_, log_appliers_};
    replica = std::make_unique<HostedReplica>(dependencies, std::move(recovered));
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
    const bool is_retired = retired_tablets_.contains_id(tablet_id);
    return add_replica(
        {.record = {.tablet_id = tablet_id,
                    .state = is_retired ? StoredState::kDropped : StoredState::kVacant,
                    .hard_state = {.is_unverified = tablet_id < verification_horizon_}}});
  }

  void create_checkpoint(TabletId tablet_id, CheckpointCallback on_done) {
    if (HostedReplica* replica = find_hosted_replica(tablet_id)) {
      return replica->create_checkpoint(std::move(on_done));
    }
    on_done(make_error(ErrorCode::kNotFound, "this server has no tablet_id={}", tablet_id));
  }

  void dispose_of_directory(const std::string& name) {
    if (const auto ids = parse_directory_name(name)) {
      const HostedReplica* replica = find_hosted_replica(ids->first);
      const bool is_dropped = replica != nullptr ? replica->get_state() == ReplicaState::kDropped
                                                 : retired_tablets_.contains_id(ids->first);
      if (!is_dropped && copy_target_.adopt_directory(ids->first, ids->second)) return;
    }
    directories_.remove_directory(name);
  }

  void join_groups() {
    transport_.start_transport(rpc_server_);
    copy_source_.register_handlers(rpc_server_);
  }

  void handle_message(ServerId sender, TabletId tablet_id, const RaftMessage& message) override {
    if (HostedReplica* replica = find_hosted_replica(tablet_id)) [[likely]] {
      replica->handle_message(sender, message);
    } else if (message.kind == MessageKind::kCopyOffer ||
               // A member whose creation was missed votes with an empty log, or the group could be
               // left without a majority. A candidate whose own log is empty waits for the creation
               // instead.
               (message.kind == MessageKind::kPreVoteRequest && message.id.index)) {
      get_or_add_replica(tablet_id).handle_message(sender, message);
    } else if (message.kind == MessageKind::kAppend) {
      transport_.send_message(sender, tablet_id,
                              {.kind = MessageKind::kCopyNeeded, .term = message.term});
    } else if (message.kind == MessageKind::kStateRequest &&
               !retired_tablets_.contains_id(tablet_id)) {
      transport_.send_message(sender, tablet_id,
                              {.kind = MessageKind::kStateResponse, .round = message.round});
    }
  }

  void handle_peer_down(ServerId server_id) override {
    for (HostedReplica* replica : live_replicas_) replica->handle_peer_down(server_id);
  }

  void handle_round_trip(ServerId server_id, Duration round_trip) override {
    copy_throttle_.record_round_trip(server_id, round_trip);
  }

  void handle_peer_up(ServerId server_id) override {
    for (HostedReplica* replica : live_replicas_) replica->handle_peer_up(server_id);
  }

  void schedule_flush() override { scheduler_.schedule_flush(); }

  /// Destroys the dropped replicas that need no record and that nothing refers to.
  void release_dropped_replicas() {
    std::erase_if(live_replicas_, [&](HostedReplica* replica) {
      if (replica->get_state() != ReplicaState::kDropped) return false;
      dropped_replicas_.emplace_back(replica, scheduler_.get_tick_count());
      return true;
    });
    std::erase_if(dropped_replicas_, [&](const auto& dropped) {
      const auto [replica, drop_tick] = dropped;
      const TabletId tablet_id = replica->get_tablet_id();
      if (!is_tablet_retired(tablet_id) || replica->is_referenced() ||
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
    for (HostedReplica* replica : live_replicas_) {
      for (const Member& member : replica->get_group().get_configuration().members) {
        if (member.server_id != options_.server_id) members.push_back(&member);
      }
    }
    transport_.set_group_members(members);
  }

  ServerHealth get_health() const {
    const Duration stall_time =
        get_tick_period() * std::min(wal_.get_stalled_tick_count(), unresponsive_tick_count_);
    const bool is_exempt =
        is_recovering_ && scheduler_.get_tick_count() < kMaxPressureExemptionTicks;
    return {.is_disk_hung = stall_time > options_.disk_hang_timeout,
            .is_disk_full = is_disk_full(),
            .is_congested =
                wal_.get_queued_bytes() > kCongestedWalFactor * options_.max_peer_queue_bytes,
            .write_pressure_percent = is_exempt ? uint8_t{0} : write_pressure_percent_};
  }

  void send_frames() {
    if (std::exchange(are_members_changed_, false)) update_group_members();
    transport_.set_health(get_health());
    transport_.send_frames();
  }

  void handle_wal_write(Duration write_time) {
    if (options_.on_wal_write) options_.on_wal_write(wal_.get_durable_position());
    copy_throttle_.record_wal_write(write_time);
    transport_.record_wal_write(write_time);
    scheduler_.handle_wal_write();
  }

  Duration get_tick_period() const { return options_.failure_timeout / kTicksPerFailureTimeout; }

  void handle_tick() {
    loop_.start_timer(get_tick_period(), [this] { handle_tick(); });
    scheduler_.handle_tick();
    wal_.handle_tick();
    count_unresponsive_ticks();
    if (!transport_.is_started()) return;
    transport_.handle_tick();
    release_dropped_replicas();
    failed_replicas_.Set(static_cast<double>(std::ranges::count_if(live_replicas_, has_failed)));
    count_followed_groups();
    for (HostedReplica* replica : live_replicas_) replica->handle_tick();
    update_stability();
    request_preferred_leaderships();
    // A host that knows a leader has compared its wall clock with its peers'.
    if (is_disk_full() && std::ranges::any_of(live_replicas_, &HostedReplica::has_leader)) {
      clock_.extend_ceiling_in_place(options_.on_ceiling_write);
    }
    log_trimmer_.handle_tick();
    copy_source_.handle_tick();
    copy_target_.handle_tick(is_disk_full());
    copy_throttle_.adjust_rate(loop_.get_monotonic_time());
    copy_rate_.Set(static_cast<double>(copy_throttle_.get_bytes_per_second()));
    scheduler_.schedule_flush();
  }

  /// A WAL that only waits for space does not make the host hung, as long as the ceiling file lets
  /// it confirm reads.
  void count_unresponsive_ticks() {
    const bool confirms_reads = wal_.is_awaiting_space() &&
                                scheduler_.count_tasks_awaiting_sync() < kMaxTasksAwaitingSpace &&
                                !clock_.find_pending_ceiling(clock_.get_last_timestamp());
    unresponsive_tick_count_ = confirms_reads ? 0 : unresponsive_tick_count_ + 1;
  }

  void count_followed_groups() {
    followed_group_counts_.clear();
    for (HostedReplica* replica : live_replicas_) {
      if (!replica->is_leader()) continue;
      for (const Progress& progress : replica->get_group().get_progress()) {
        followed_group_counts_[progress.server_id] += progress.is_voter;
      }
    }
  }

  void update_stability() {
    const ServerHealth health = get_health();
    const bool is_catching_up =
        is_recovering_ && (write_pressure_percent_ > 0 ||
                           std::ranges::any_of(live_replicas_, &HostedReplica::has_apply_backlog));
    const bool is_stable =
        !health.is_disk_hung && !health.is_disk_full && !health.is_congested && !is_catching_up;
    stable_tick_count_ = is_stable ? stable_tick_count_ + 1 : 0;
    if (stable_tick_count_ >= kStableTicksBeforeLeading) is_recovering_ = false;
  }

  void request_preferred_leaderships() {
    if (stable_tick_count_ < kStableTicksBeforeLeading) return;
    size_t request_count = 0;
    for (HostedReplica* replica : live_replicas_) {
      request_count += replica->request_preferred_leadership() *
                       (replica->has_slow_leader() ? 1 : kSlowLeaderSpeedup);
      if (request_count >= kLeadershipRequestsPerTick * kSlowLeaderSpeedup) return;
    }
  }

  Environment& environment_;
  EventLoop& loop_;
  RpcServer& rpc_server_;
  StateMachineFactory& factory_;
  const ReplicaHostOptions options_;
  const std::unique_ptr<HostFiles> files_;
  WriteAheadLog& wal_;
  ServerClock& clock_;
  RetiredTablets& retired_tablets_;
  WorkScheduler scheduler_;
  PeerTransport transport_;
  ReplicaDirectories directories_;
  CopyThrottle copy_throttle_;
  CopySource copy_source_;
  CopyTarget copy_target_;
  LogStore::SharedState log_stores_;
  LogApplier::SharedState log_appliers_;
  ReplicaMap replicas_;
  absl::flat_hash_map<TabletId, HostedReplica*> replica_index_;
  /// Without the dropped ones, which have no periodic work, from the next tick on.
  std::vector<HostedReplica*> live_replicas_;
  /// With the tick at which each left live_replicas_.
  std::vector<std::pair<HostedReplica*, uint64_t>> dropped_replicas_;
  LogTrimmer log_trimmer_;
  ReadCoordinator read_coordinator_;
  std::set<std::string> unused_directory_names_;
  WalPosition first_record_position_;
  TabletId verification_horizon_;
  uint8_t write_pressure_percent_ = 0;
  uint64_t stable_tick_count_ = 0;
  size_t unresponsive_tick_count_ = 0;
  /// From a restart until the backlog is applied. Meanwhile the host asks for no leadership, and
  /// its write pressure is no reason for its peers to slow their writers.
  bool is_recovering_ = false;
  bool is_resigning_ = false;
  bool is_storage_full_ = false;
  bool are_members_changed_ = false;
  absl::flat_hash_map<ServerId, uint32_t> followed_group_counts_;
  size_t cached_bytes_ = 0;
  prometheus::Gauge& copy_rate_;
  prometheus::Gauge& failed_replicas_;
  prometheus::Counter& elections_won_;
  prometheus::Counter& replica_failures_;
};

}  // namespace

Result<std::unique_ptr<ReplicaHost>> ReplicaHost::open_host(Environment& environment,
                                                            RpcServer& rpc_server,
                                                            StateMachineFactory& factory,
                                                            ReplicaHostOptions options) {
  std::vector<RecoveredReplica> replicas;
  ASSIGN_OR_RETURN(auto files, HostFiles::open_files(environment, options, replicas));
  auto host = std::make_unique<ReplicaHostImpl>(
      environment, rpc_server, factory, std::move(options), std::move(files), std::move(replicas));
  RETURN_IF_ERROR(host->find_unused_directories());
  return host;
}

}  // namespace nyala
