#include "tserver/tablet_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "common/process/machine_resources.h"
#include "protocol/master_conversion.h"
#include "protocol/sql_rules_message.h"
#include "server/cluster_member.h"
#include "tserver/activity_reporter.h"
#include "tserver/exchange/exchange_service.h"
#include "tserver/load/load_service.h"
#include "tserver/maintenance/producer_transfer.h"
#include "tserver/maintenance/scrubber.h"
#include "tserver/read/open_scans.h"
#include "tserver/read/read_service.h"
#include "tserver/replay_monitor.h"
#include "tserver/split/tablet_splitter.h"
#include "tserver/timestamp/catalog_command.h"
#include "tserver/transaction/aborted_chunk_collector.h"
#include "tserver/transaction/decision_service.h"
#include "tserver/transaction/transaction_resolver.h"
#include "tserver/view/view_service.h"
#include "tserver/write/write_service.h"

namespace nyala {
namespace {

constexpr int kIdlePollFactor = 4;
/// DDL waits this long for the deletion of a closed tablet, which frees its space.
constexpr Duration kDrainTimeout = std::chrono::seconds(2);
/// Bounds the age of the fetched timestamp at which an entry is stamped.
constexpr Duration kMaxEntryTimestampLag = std::chrono::seconds(1);
/// While memory use changes, one sample per poll would miss its peaks.
constexpr Duration kMemorySampleInterval = std::chrono::milliseconds(20);

Result<TabletDescriptor> make_descriptor(const pb::TableDefinition& table, Partition partition) {
  ASSIGN_OR_RETURN(Schema schema, decode_schema(table.schema()));
  std::vector<Type> key_types = schema.get_key_types();
  return TabletDescriptor{
      .table_id = TableId{table.table_id()},
      .original_table_id = TableId{table.original_table_id()},
      .column_types = table.original_table_id() != 0
                          ? select_column_types(table.sql_rules()).SerializeAsString()
                          : "",
      .schema = std::make_shared<const Schema>(std::move(schema)),
      .partition_schema = convert_from_message(table.partition_schema()),
      .partition = std::move(partition),
      .history_window = std::chrono::milliseconds(table.history_window_ms()),
      .min_write_version = table.min_write_version(),
      .min_logged_version = table.min_write_version(),
      .key_types = std::move(key_types)};
}

std::unique_ptr<ScanCache> create_scan_cache(const TabletServerOptions& options) {
  ScanCacheOptions cache_options = options.scan_cache;
  cache_options.limit_bytes = options.scan_cache_bytes.value_or(options.memory_limit_bytes / 32);
  return cache_options.limit_bytes != 0 ? std::make_unique<ScanCache>(cache_options) : nullptr;
}

std::unique_ptr<ClusteredCopies> create_clustered_copies(StorageContext& storage,
                                                         const TabletServerOptions& options) {
  if (options.scan_cache_bytes == 0U) return nullptr;
  ClusteredCopyOptions copy_options = options.clustered_copies;
  copy_options.limit_bytes = options.memory_limit_bytes / 8;
  return ClusteredCopies::create_copies(storage, copy_options);
}

/// True if the stored values under `current` are valid for every column of `previous`.
bool can_revert_to(const Schema& current, const Schema& previous) {
  return std::ranges::all_of(previous.columns, [&](const ColumnSchema& column) {
    const ColumnSchema* stored = current.find_column(column.id);
    return stored != nullptr && (column.is_nullable || !stored->is_nullable);
  });
}

/// See pb::TabletStatistics.
size_t estimate_pinned_bytes(const Tablet& tablet, const StoreStatus& status) {
  /// The Raft group and the other objects without an account.
  constexpr size_t kEmptyReplicaBytes = 8 << 10;
  return kEmptyReplicaBytes + status.metadata_bytes + tablet.get_summary().retry_record_bytes;
}

class TabletServer final : public Server, public TabletService {
 public:
  TabletServer(Environment& environment, const TabletServerOptions& options)
      : environment_(environment),
        poll_interval_(options.maintenance.poll_interval),
        reports_activity_(options.reports_activity),
        read_resident_bytes_(options.read_resident_bytes),
        read_heap_bytes_(options.storage.read_heap_bytes),
        release_free_memory_(options.release_free_memory),
        on_memory_shortage_(options.on_memory_shortage),
        budget_(options.memory_limit_bytes, read_resident_bytes_ ? read_resident_bytes_() : 0),
        load_limits_(choose_load_limits(budget_, options.storage, options.min_load_file_bytes)),
        work_scheduler_(
            environment, budget_.get_scan_bytes(),
            [this] { environment_.get_loop().post_task([this] { balance_memory(); }); }),
        scan_cache_(create_scan_cache(options)),
        metrics_(environment.get_metrics()),
        storage_(StorageContext::create_context(environment,
                                                budget_.fit_storage_options(options.storage))),
        clustered_copies_(create_clustered_copies(*storage_, options)),
        registry_(
            environment, *storage_, budget_, metrics_,
            {.on_schema_change = [this](TabletId id) { member_->report_tablet(id); },
             .on_unresolved_state = std::bind_front(&TabletServer::handle_unresolved_state, this),
             .on_write_pressure = [this] { scheduler_.handle_write_pressure(); },
             .on_buffer_change =
                 [this] {
                   scheduler_.expire_ranking();
                   balance_memory();
                 },
             .request_split = [this] { return scheduler_.request_split(); },
             .submit_bulk_apply = std::bind_front(&TabletServer::submit_bulk_apply, this)}),
        scheduler_(environment, *storage_, registry_, metrics_, options.maintenance),
        scrubber_(environment, registry_, metrics_, options.maintenance.scrub_interval) {
    environment.get_network().limit_memory(budget_.get_network_limits());
    metrics_.memory_limit_bytes.Set(static_cast<double>(options.memory_limit_bytes));
    metrics_.slow_reads.set_threshold(options.slow_request_threshold);
    metrics_.slow_writes.set_threshold(options.slow_request_threshold);
  }

  ~TabletServer() override { work_scheduler_.drop_work(); }

  Result<void> join_cluster(ServerOptions options, size_t max_unflushed_bytes) {
    ReplicaHostOptions& replication = options.replication;
    replication.log_cache_bytes =
        std::min(replication.log_cache_bytes, budget_.get_log_cache_bytes());
    replication.max_unapplied_bytes =
        std::min(replication.max_unapplied_bytes, budget_.get_unapplied_log_bytes());
    replication.max_peer_queue_bytes =
        std::min(replication.max_peer_queue_bytes, budget_.get_peer_queue_bytes());
    replication.wal_target_bytes =
        std::min<uint64_t>(replication.wal_target_bytes, 2 * max_unflushed_bytes);
    replication.max_entry_timestamp_lag = kMaxEntryTimestampLag;
    replication.on_damaged_copy = std::bind_front(&Scrubber::prioritize_tablet, &scrubber_);
    replication.is_warming_cache = [this] {
      return read_service_ && read_service_->get_warmer().has_running_job();
    };
    local_address_ = options.get_advertised_address();
    master_addresses_ = options.master_addresses;
    data_directory_ = options.data_directory;
    ASSIGN_OR_RETURN(member_, ClusterMember::start_member(environment_, options, registry_, *this));
    // The directory is locked now, and no replica opens before the event loop runs.
    return registry_.get_unsaved_tablets().open_file(data_directory_ + "/unsaved-tablets");
  }

  bool is_ready() const override {
    if (!member_->is_ready() || !replay_) return false;
    if (!replay_->has_finished()) {
      replay_->observe_replicas(host_->get_replica_statuses(),
                                environment_.get_loop().get_monotonic_time());
    }
    return replay_->has_finished();
  }
  Result<void> check_health() const override {
    return budget_.check_pinned_bytes().and_then([&] { return member_->check_health(); });
  }
  void prepare_shutdown(Task on_done) override { member_->prepare_shutdown(std::move(on_done)); }

  void start_service(RpcServer& rpc_server, ReplicaHost& host) override {
    host_ = &host;
    replay_ = std::make_unique<ReplayMonitor>(host.get_replica_statuses(),
                                              environment_.get_loop().get_monotonic_time());
    registry_.get_unsaved_tablets().reserve_space();
    timestamps_.emplace(environment_, rpc_server, host, member_->get_timestamp_membership(),
                        member_->get_server_id(), local_address_, master_addresses_);
    write_service_.emplace(environment_, rpc_server, host, registry_, scheduler_, budget_, metrics_,
                           *timestamps_);
    read_service_.emplace(environment_, rpc_server, host, registry_, work_scheduler_,
                          scan_cache_.get(), clustered_copies_.get(), metrics_, *timestamps_);
    view_service_.emplace(rpc_server, *read_service_, registry_,
                          member_->get_timestamp_membership());
    exchange_service_.emplace(rpc_server, host, *member_, *read_service_, data_directory_);
    producer_transfer_.emplace(environment_, rpc_server, host, registry_,
                               member_->get_master_client(), member_->get_server_id(),
                               data_directory_ + "/removed-tablets");
    const CommandTarget target{environment_.get_loop(), host, registry_, *timestamps_};
    resolver_.emplace(environment_, target, metrics_, local_address_, master_addresses_,
                      rpc_server);
    splitter_.emplace(environment_.get_loop(), host, registry_, member_->get_server_id(),
                      [this](TabletId id) { member_->report_tablet(id); });
    load_service_.emplace(environment_, rpc_server, target, *storage_, budget_, metrics_,
                          member_->get_server_id(), load_limits_);
    chunk_collector_.emplace(environment_, rpc_server, registry_);
    decision_service_.emplace(
        target, rpc_server, metrics_,
        [this](const TransactionHeader& header) { resolver_->record_ping(header); });
    activity_reporter_.emplace(environment_, metrics_.tables, registry_,
                               read_service_->get_groups(), member_->get_master_client(),
                               local_address_);
    poll_tablets();
  }

  void prepare_heartbeat(pb::HeartbeatRequest& request) override {
    if (reports_activity_) activity_reporter_->prepare_heartbeat(request);
  }
  void apply_heartbeat(const pb::HeartbeatResponse& response) override {
    activity_reporter_->apply_heartbeat(response);
    read_service_->get_groups().update_groups(response.resource_groups());
  }

  void drain_tablet(TabletId tablet_id, const pb::DeleteReplica& command,
                    Task on_drained) override {
    if (command.is_split()) return resolver_->drain_tablet(tablet_id, std::move(on_drained));
    Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet != nullptr &&
        (scheduler_.is_disk_full() || tablet->get_summary().has_unwritten_chunk)) {
      tablet->discard_waiting_writes();
    }
    resolver_->drain_tablet(tablet_id,
                            [this, tablet_id, on_drained = std::move(on_drained)]() mutable {
                              producer_transfer_->save_producers(tablet_id, std::move(on_drained));
                              closed_ids_.erase(tablet_id);
                            });
    report_closed_tablet(tablet_id);
  }

  void split_tablet(TabletId tablet_id, const pb::SplitTablet& command) override {
    splitter_->execute_command(tablet_id, command);
  }

  pb::SplitState report_split_state(TabletId tablet_id) override {
    return splitter_->report_split_state(tablet_id);
  }

  Result<std::string> encode_replica_metadata(const pb::TableDefinition& table,
                                              const pb::Partition& partition) override {
    return make_descriptor(table, convert_from_message(partition)).transform(encode_descriptor);
  }

  void alter_schema(Replica& replica, const pb::TableDefinition& table,
                    const pb::AlterSchema& command, const std::function<void()>& on_done) override {
    Tablet* tablet = registry_.find_tablet(replica.get_tablet_id());
    if (tablet == nullptr) return on_done();
    const TabletDescriptor& current = *tablet->get_descriptor();
    Result<TabletDescriptor> altered = make_descriptor(table, current.partition);
    if (altered && altered->schema->version <= current.schema->version) return on_done();
    if (altered && command.reverts_lost_changes() &&
        !can_revert_to(*current.schema, *altered->schema)) {
      return on_done();
    }
    auto finish_change = [tablet_id = replica.get_tablet_id(),
                          on_done](const Result<void>& applied) {
      if (!applied)
        spdlog::info("tablet {}: schema change deferred: {}", tablet_id, applied.error());
      on_done();
    };
    if (!altered) return finish_change(std::unexpected(altered.error()));
    propose_catalog_command(*timestamps_, registry_, *tablet,
                            encode_command(AlterCommand{*std::move(altered)}),
                            ProposalClass::kSchemaChange, finish_change);
  }

  pb::TabletDescription describe_tablet(Replica& replica) override {
    const auto& tablet = static_cast<const Tablet&>(replica.get_state_machine());
    const TabletDescriptor& descriptor = *tablet.get_descriptor();
    pb::TabletDescription description;
    pb::TableDefinition& table = *description.mutable_table();
    table.set_table_id(descriptor.table_id.value);
    table.set_original_table_id(descriptor.original_table_id.value);
    *table.mutable_sql_rules() =
        parse_message<pb::SqlRules>(descriptor.column_types).value_or(pb::SqlRules());
    table.set_schema(encode_schema(*descriptor.schema));
    *table.mutable_partition_schema() = convert_to_message(descriptor.partition_schema);
    pb::Partition& partition = *description.mutable_partition();
    partition.set_bucket(descriptor.partition.bucket);
    partition.set_subbucket(descriptor.partition.subbucket.node);
    *partition.mutable_range() = convert_to_message(descriptor.partition.range);
    const StateSummary& summary = tablet.get_summary();
    if (tablet.has_applied_earlier_terms() && !summary.has_undecided_ddl &&
        summary.newest_schema_version == descriptor.schema->version) {
      description.set_is_open(summary.close_time == kMaxTimestamp);
    }
    return description;
  }

  TabletSummary get_tablet_summary(Replica& replica) override {
    const auto& tablet = static_cast<const Tablet&>(replica.get_state_machine());
    const StoreStatus status = tablet.get_store()->get_status();
    return {tablet.get_descriptor()->schema->version,
            status.row_count_bound,
            status.disk_bytes,
            closed_ids_.contains(tablet.get_tablet_id()),
            estimate_pinned_bytes(tablet, status),
            tablet.get_applied_bytes(),
            status.row_bytes,
            tablet.get_summary().origin_id,
            tablet.get_descriptor()->partition.subbucket.node,
            tablet.get_summary().newest_schema_version,
            status.disk_bytes - status.own_bytes};
  }

  pb::ServerCapacity get_capacity() const override {
    pb::ServerCapacity capacity;
    capacity.set_memory_limit_bytes(budget_.get_limit_bytes());
    if (read_resident_bytes_)
      capacity.set_max_pinned_bytes(get_max_pinned_bytes(budget_.get_limit_bytes()));
    capacity.set_base_pinned_bytes(budget_.get_base_pinned_bytes());
    capacity.set_is_memory_full(!budget_.check_pinned_bytes());
    return capacity;
  }

  void fetch_timestamp() override { timestamps_->announce_process(); }
  const std::vector<pb::OpenScans>& get_open_scans() const override { return open_scans_; }

 private:
  /// A backlog of applies would delay the admission of small writes too.
  void submit_bulk_apply(Task task) {
    if (write_service_ && write_service_->is_apply_behind()) {
      return environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(task));
    }
    work_scheduler_.submit_bulk_write(std::move(task));
  }

  void handle_unresolved_state(Tablet& tablet) {
    resolver_->watch_tablet(tablet);
    if (tablet.get_summary().split) splitter_->handle_split(tablet.get_tablet_id());
  }

  /// Lets DDL finish although the deletion of the tablet waits for other tablets.
  void report_closed_tablet(TabletId tablet_id) {
    const Tablet* tablet = registry_.find_tablet(tablet_id);
    if (tablet == nullptr || closed_ids_.contains(tablet_id)) return;
    const StateSummary& summary = tablet->get_summary();
    // The replicas of a split tablet can create its successors until they are deleted.
    if (summary.split || summary.first_undecided_time != kMaxTimestamp ||
        summary.unpurged_count == 0 ||
        summary.close_time > add_duration(host_->read_clock(), -kDrainTimeout)) {
      return;
    }
    producer_transfer_->save_producers(tablet_id, [this, tablet_id] {
      closed_ids_.insert(tablet_id);
      member_->report_tablet(tablet_id);
    });
  }

  void poll_tablets() {
    registry_.poll_unsaved_tablets(*host_);
    const Timestamp min_entry_timestamp = add_duration(host_->read_clock(), -kMaxEntryTimestampLag);
    write_service_->observe_backlog(scheduler_.poll_tablets(min_entry_timestamp));
    resolver_->poll_commits();
    host_->set_storage_full(scheduler_.is_disk_full());
    chunk_collector_->poll_tablets(host_->is_disk_full() ||
                                   environment_.should_inject_fault("tserver.collect_chunks"));
    balance_memory();
    update_tablet_metrics();
    open_scans_ =
        summarize_open_scans(*read_service_, registry_,
                             environment_.get_loop().get_monotonic_time(), host_->read_clock());
    const uint64_t activity_count =
        registry_.get_apply_count() + read_service_->get_started_count();
    const bool is_idle = std::exchange(last_activity_count_, activity_count) == activity_count &&
                         write_service_->get_own_pressure() < kFlushPressure;
    if (release_free_memory_ && budget_.is_reduced() && !(is_idle && budget_.is_small())) {
      environment_.get_executor().submit_task(TaskPriority::kWrite, release_free_memory_);
    }
    environment_.get_loop().start_timer(is_idle ? kIdlePollFactor * poll_interval_ : poll_interval_,
                                        [this] { poll_tablets(); });
  }

  void balance_memory() {
    const NetworkMemoryUsage network = environment_.get_network().get_memory_usage();
    const MemoryUsage usage{.storage = storage_->get_memory_usage(),
                            .tablet_state_bytes = registry_.get_tablet_state_bytes(),
                            .log_bytes = host_->get_log_memory_bytes(),
                            .scan_bytes = work_scheduler_.get_memory().get_used_bytes(),
                            .scan_cache_bytes = scan_cache_ ? scan_cache_->get_size_bytes() : 0,
                            .socket_bytes = network.total_bytes,
                            .throttled_write_bytes = write_service_->get_throttled_bytes() +
                                                     load_service_->get_memory_bytes()};
    if (read_resident_bytes_) {
      budget_.observe_heap_bytes(read_heap_bytes_(), usage,
                                 environment_.get_loop().get_monotonic_time());
      budget_.observe_resident_bytes(read_resident_bytes_(), usage.get_total_bytes(),
                                     environment_.get_loop().get_monotonic_time());
      if (on_memory_shortage_ && budget_.has_shortage()) std::exchange(on_memory_shortage_, {})();
      schedule_memory_sample(usage.get_total_bytes());
    }
    work_scheduler_.get_memory().set_response_bytes(network.response_bytes);
    work_scheduler_.get_memory().set_free_bytes(budget_.get_free_bytes());
    storage_->set_dirty_page_limit(budget_.get_dirty_page_bytes(usage));
    const size_t cache_bytes = budget_.get_block_cache_bytes(usage);
    // The allocator keeps evicted memory, which the next allocations may not fit into.
    const size_t free_bytes = budget_.get_free_bytes();
    const size_t step_bytes = budget_.get_limit_bytes() / 64;
    const bool must_release = release_free_memory_ && budget_.is_reduced() &&
                              (free_bytes + step_bytes < free_bytes_at_release_ ||
                               (free_bytes == 0 && usage.scan_bytes > 4 * step_bytes));
    free_bytes_at_release_ =
        must_release ? free_bytes : std::max(free_bytes, free_bytes_at_release_);
    Task resize_cache = [this, cache_bytes, must_release] {
      storage_->set_block_cache_limit(cache_bytes);
      if (must_release) release_free_memory_();
    };
    // Evicting can take milliseconds.
    if (must_release || usage.storage.block_cache_bytes > cache_bytes / 8 * 7) {
      environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(resize_cache));
    } else {
      resize_cache();
    }
    metrics_.pinned_memory_bytes.Set(static_cast<double>(budget_.get_pinned_bytes()));
    metrics_.memory_bytes.Set(static_cast<double>(usage.get_total_bytes()));
    metrics_.retry_record_bytes.Set(static_cast<double>(registry_.get_retry_record_bytes()));
    metrics_.scan_memory_bytes.Set(static_cast<double>(usage.scan_bytes));
    metrics_.scan_cache_bytes.Set(static_cast<double>(usage.scan_cache_bytes));
    write_service_->report_pressure();
  }

  void schedule_memory_sample(size_t used_bytes) {
    const bool has_changed = std::exchange(sampled_bytes_, used_bytes) != used_bytes;
    const bool is_near_limit = budget_.get_free_bytes() < budget_.get_limit_bytes() / 2;
    const bool is_needed =
        (has_changed && is_near_limit) || work_scheduler_.get_memory().has_waiting_holders();
    if (!is_needed || std::exchange(is_sample_scheduled_, true)) return;
    environment_.get_loop().start_timer(kMemorySampleInterval, [this] {
      is_sample_scheduled_ = false;
      balance_memory();
    });
  }

  void update_tablet_metrics() {
    StoreStatus total;
    size_t leader_count = 0;
    size_t lease_count = 0;
    size_t replica_bytes = 0;
    for (const auto& [tablet_id, tablet] : registry_.get_tablets()) {
      const StoreStatus status = tablet->get_store()->get_status();
      total.disk_bytes += status.own_bytes;
      total.history_bytes += status.history_bytes;
      total.file_count += status.file_count;
      total.rowset_count = std::max(total.rowset_count, status.rowset_count);
      leader_count += tablet->get_replica().is_leader() ? 1 : 0;
      lease_count += tablet->get_summary().lease_count;
      replica_bytes += estimate_pinned_bytes(*tablet, status);
    }
    budget_.observe_replica_bytes(replica_bytes, environment_.get_loop().get_monotonic_time());
    metrics_.replicas.Set(static_cast<double>(registry_.get_tablets().size()));
    metrics_.leaders.Set(static_cast<double>(leader_count));
    metrics_.snapshot_leases.Set(static_cast<double>(lease_count));
    metrics_.disk_bytes.Set(static_cast<double>(total.disk_bytes));
    metrics_.history_bytes.Set(static_cast<double>(total.history_bytes));
    metrics_.files.Set(static_cast<double>(total.file_count));
    metrics_.max_rowsets.Set(static_cast<double>(total.rowset_count));
    metrics_.is_disk_full.Set(host_->is_disk_full() ? 1 : 0);
  }

  Environment& environment_;
  const Duration poll_interval_;
  const bool reports_activity_;
  const std::function<size_t()> read_resident_bytes_;
  const std::function<size_t()> read_heap_bytes_;
  const std::function<void()> release_free_memory_;
  std::function<void()> on_memory_shortage_;
  MemoryBudget budget_;
  const LoadLimits load_limits_;
  WorkScheduler work_scheduler_;
  /// Null if it is turned off.
  const std::unique_ptr<ScanCache> scan_cache_;
  TabletServerMetrics metrics_;
  const std::unique_ptr<StorageContext> storage_;
  const std::unique_ptr<ClusteredCopies> clustered_copies_;
  TabletRegistry registry_;
  MaintenanceScheduler scheduler_;
  Scrubber scrubber_;
  /// Null before start_service.
  std::unique_ptr<ReplayMonitor> replay_;
  /// See pb::TabletReport::is_closed.
  std::set<TabletId> closed_ids_;
  uint64_t last_activity_count_ = 0;
  /// As of the last poll.
  std::vector<pb::OpenScans> open_scans_;
  size_t sampled_bytes_ = 0;
  /// The most that was free since the last release of free memory in balance_memory.
  size_t free_bytes_at_release_ = 0;
  bool is_sample_scheduled_ = false;
  Address local_address_;
  std::string data_directory_;
  std::vector<Address> master_addresses_;
  /// These are set by start_service.
  ReplicaHost* host_ = nullptr;
  std::optional<TimestampSource> timestamps_;
  std::optional<WriteService> write_service_;
  std::optional<LoadService> load_service_;
  std::optional<ReadService> read_service_;
  std::optional<ViewService> view_service_;
  std::optional<ExchangeService> exchange_service_;
  std::optional<ProducerTransfer> producer_transfer_;
  std::optional<TransactionResolver> resolver_;
  std::optional<TabletSplitter> splitter_;
  std::optional<AbortedChunkCollector> chunk_collector_;
  std::optional<DecisionService> decision_service_;
  std::optional<ActivityReporter> activity_reporter_;
  /// Owns the tablets, so it is destroyed first.
  std::unique_ptr<ClusterMember> member_;
};

}  // namespace

Result<std::unique_ptr<Server>> start_tablet_server(Environment& environment,
                                                    ServerOptions server_options,
                                                    const TabletServerOptions& options) {
  const size_t min_limit_bytes =
      options.read_resident_bytes ? kMinServerMemoryBytes : kMinAccountedLimitBytes;
  if (options.memory_limit_bytes < min_limit_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--memory-limit is {} bytes; a server cannot stay within less than {} MiB",
                      options.memory_limit_bytes, min_limit_bytes >> 20);
  }
  if (options.scan_cache_bytes > options.memory_limit_bytes / 8) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--scan-cache-size is {} bytes; the maximum is 1/8 of --memory-limit: {}",
                      *options.scan_cache_bytes, options.memory_limit_bytes / 8);
  }
  auto server = std::make_unique<TabletServer>(environment, options);
  RETURN_IF_ERROR(
      server->join_cluster(std::move(server_options), options.maintenance.max_unflushed_bytes));
  return server;
}

}  // namespace nyala
