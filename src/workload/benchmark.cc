#include "workload/benchmark.h"

#include <absl/cleanup/cleanup.h>

#include <filesystem>
#include <future>
#include <ranges>

#include "workload/page_cache_evictor.h"
#include "workload/verification.h"

namespace nyala::workload {
namespace {

using namespace std::chrono_literals;

/// Lets the threads start and connect before the first request is due.
constexpr Duration kStartDelay = 500ms;
constexpr double kFinalQuerySeconds = 2;

TimeRange make_time_range(double seconds) {
  const Clock::time_point start = Clock::now() + kStartDelay;
  return {start, start + make_duration(seconds)};
}

Result<void> check_free_space(const BenchmarkOptions& options) {
  // A replica, with room for compaction and the logs; and the checker's record of each write.
  constexpr uint64_t kDiskBytesPerRow = 200;
  constexpr uint64_t kMemoryBytesPerRow = 300;
  constexpr uint64_t kMemoryBytesPerWrite = 2 * sizeof(Event);
  const auto write_count =
      static_cast<uint64_t>(options.writes.rows_per_second * options.duration_seconds);
  const uint64_t disk_bytes = (options.row_count + write_count / 20) * kDiskBytesPerRow *
                              get_replica_count(*options.local_cluster.tablet_server_count);
  const uint64_t memory_bytes =
      (options.local_cluster.memory_limit_bytes ? 0 : options.row_count * kMemoryBytesPerRow) +
      write_count * kMemoryBytesPerWrite;
  const uint64_t free_disk_bytes =
      std::filesystem::space(options.local_cluster.directory).available;
  if (disk_bytes <= free_disk_bytes && memory_bytes <= get_available_memory_bytes()) return {};
  return make_error(
      ErrorCode::kResourceExhausted,
      "the run needs {} MiB of disk and {} MiB of memory, and {} and {} MiB are free: "
      "choose another --work-dir, or lower --rows or --duration",
      disk_bytes >> 20, memory_bytes >> 20, free_disk_bytes >> 20,
      get_available_memory_bytes() >> 20);
}

class BenchmarkRun {
 public:
  BenchmarkRun(const BenchmarkOptions& options, const ClusterEndpoint& endpoint,
               const std::string& dsn)
      : options_(options),
        context_({options.seed, options.row_count, options.writes.updates_text}, endpoint, dsn),
        resource_monitor_(options),
        query_load_(context_, options) {}

  Result<Json> run_phases() {
    report_ = {{"format_version", 1},
               {"profile", options_.profile},
               {"seed", options_.seed},
               {"rows", options_.row_count},
               {"tablets", options_.tablet_count},
               {"duration_seconds", options_.duration_seconds}};
    if (has_phase(Phase::kCreate))
      RETURN_IF_ERROR(create_tables(context_.dsn, options_.tablet_count, options_.query_mix));
    if (has_phase(Phase::kLoad)) RETURN_IF_ERROR(load_table());
    if (has_phase(Phase::kRun)) {
      if (!options_.traffic_server_flags.empty()) RETURN_IF_ERROR(add_traffic_server_flags());
      RETURN_IF_ERROR(measure_phases());
      if (!options_.latency_path.empty())
        RETURN_IF_ERROR(write_latencies(measurements_, options_.latency_path));
      RETURN_IF_ERROR(verify_results());
    }
    return std::move(report_);
  }

 private:
  bool has_phase(Phase phase) const {
    return options_.phase == Phase::kAll || options_.phase == phase;
  }

  UsageSample sample_usage() {
    return {Clock::now(), resource_monitor_.measure_usage(), context_.submitted_bytes,
            context_.acknowledged_row_count + query_load_.get_completed_query_count()};
  }

  Result<void> load_table() {
    const uint64_t first_id =
        options_.row_count * options_.load_part_index / options_.load_part_count;
    const uint64_t end_id =
        options_.row_count * (options_.load_part_index + 1) / options_.load_part_count;
    const Clock::time_point start_time = Clock::now();
    auto load = std::async(std::launch::async, [&] {
      return load_rows(context_, first_id, end_id, options_.tablet_count);
    });
    while (load.wait_for(5s) == std::future_status::timeout) {
      fmt::println(stderr, "loaded {} of {} rows", context_.acknowledged_row_count.load(),
                   end_id - first_id);
    }
    report_["load_rows_per_second"] =
        std::llround((end_id - first_id) / get_seconds(Clock::now() - start_time));
    context_.acknowledged_row_count = 0;
    return load.get();
  }

  Result<void> add_traffic_server_flags() const {
    LocalClusterOptions cluster = options_.local_cluster;
    if (!cluster.tablet_server_flags) cluster.tablet_server_flags.emplace();
    cluster.tablet_server_flags->append_range(options_.traffic_server_flags);
    RETURN_IF_ERROR(stop_local_cluster(cluster.directory));
    RETURN_IF_ERROR(start_local_cluster(cluster));
    return {};
  }

  Result<void> measure_phases() {
    std::jthread evictor;
    if (options_.evicts_page_cache) {
      const ConnectionOptions& existing = options_.existing_cluster;
      ASSIGN_OR_RETURN(evictor, start_page_cache_eviction(existing.is_specified()
                                                              ? existing.cluster_directory
                                                              : options_.local_cluster.directory));
    }
    RETURN_IF_ERROR(measure_quiet_queries());
    return measure_traffic();
  }

  Result<void> measure_quiet_queries() {
    fmt::println(stderr, "running queries without writes");
    if (options_.queries_per_second > 0) RETURN_IF_ERROR(query_load_.open_connections());
    const UsageSample first_sample = sample_usage();
    const TimeRange time_range = make_time_range(options_.quiet_seconds);
    quiet_queries_ = query_load_.run_queries(time_range);
    context_.sleep_until(time_range.end);
    report_["quiet_queries"] = summarize_queries(quiet_queries_, time_range);
    report_["quiet_tablet_servers"] = summarize_usage(first_sample, sample_usage());
    return context_.get_status();
  }

  void sample_until_end() {
    const TimeRange time_range = measurements_.time_range;
    for (Clock::time_point time = time_range.start; context_.sleep_until(time);
         time = std::min(time + kSampleInterval, time_range.end)) {
      measurements_.usage_samples.push_back(sample_usage());
      fmt::println(stderr, "{:.0f} of {:.0f} s: {} rows acknowledged",
                   get_seconds(time - time_range.start), options_.duration_seconds,
                   context_.acknowledged_row_count.load());
      if (time == time_range.end) break;
    }
  }

  Result<void> measure_traffic() {
    const TimeRange time_range = measurements_.time_range =
        make_time_range(options_.duration_seconds);
    const auto start_task = [](auto task) { return std::async(std::launch::async, task); };
    auto queries = start_task([&] { return query_load_.run_queries(time_range); });
    auto long_scans = start_task([&] { return query_load_.run_long_scans(time_range); });
    auto sampler = start_task([&] { sample_until_end(); });
    const bool has_fault = options_.fault.kind != FaultKind::kNone;
    const TimeRange fault_range = get_fault_time_range(options_.fault, time_range);
    auto fault = start_task([&]() -> Result<FaultRecord> {
      if (!has_fault) return FaultRecord{};
      auto result = inject_fault(context_, options_.fault.kind, options_.local_cluster.directory,
                                 fault_range);
      if (!result) context_.stop_run(result.error());
      return result;
    });
    writer_records_ = run_writers(context_, options_.writes, options_.tablet_count, time_range);
    const double write_seconds =
        std::max(options_.duration_seconds, get_seconds(Clock::now() - time_range.start));
    measurements_.queries = queries.get();
    measurements_.long_scans = long_scans.get();
    sampler.get();
    fault.wait();
    RETURN_IF_ERROR(context_.get_status());

    uint64_t aborted_commit_count = 0;
    for (const WriterRecord& record : writer_records_) {
      measurements_.write_latencies.append_range(record.latencies);
      aborted_commit_count += record.aborted_commit_count;
    }
    if (options_.writes.uses_sql) report_["aborted_commits"] = aborted_commit_count;
    report_["write_rows_per_second"] =
        std::llround(context_.acknowledged_row_count / write_seconds);
    report_["acknowledgements"] = summarize_latencies(measurements_.write_latencies, time_range);
    report_["queries"] = summarize_queries(measurements_.queries, time_range);
    report_["tablet_servers"] =
        summarize_usage(measurements_.usage_samples.front(), measurements_.usage_samples.back());
    if (has_fault) report_["fault"] = summarize_fault(measurements_, fault_range, *fault.get());
    if (options_.long_scans.start_seconds) {
      report_["long_scans"] =
          summarize_long_scans(measurements_, has_fault ? fault_range.start : time_range.end);
    }
    report_["timeline"] = make_timeline(measurements_);
    return {};
  }

  /// The leases of paused scans expire, and SNAPSHOT_TOO_OLD is then the right answer.
  bool has_expired(const QueryRecord& record) const {
    return options_.fault.kind == FaultKind::kPauseScans &&
           record.query.kind == QueryKind::kLongScan && record.error &&
           record.error->code == ErrorCode::kSnapshotTooOld;
  }

  Result<void> verify_results() {
    fmt::println(stderr, "checking the answers");
    if (options_.fault.kind == FaultKind::kKillAll) RETURN_IF_ERROR(query_load_.open_connections());
    std::vector<QueryRecord> final_queries =
        query_load_.run_queries(make_time_range(kFinalQuerySeconds));
    std::vector<const QueryRecord*> records;
    uint64_t failed_query_count = 0;
    uint64_t rejected_query_count = 0;
    for (std::vector<QueryRecord>* list :
         {&quiet_queries_, &measurements_.queries, &measurements_.long_scans, &final_queries}) {
      for (QueryRecord& record : *list) {
        // SQL writes have no outcome per row, and one commit timestamp per batch only if that is
        // one transaction.
        const bool is_between_commits = list != &quiet_queries_ && list != &final_queries &&
                                        !options_.writes.has_one_commit_per_batch();
        if (options_.writes.uses_sql &&
            (is_between_commits || record.query.kind == QueryKind::kTrack))
          record.answer.reset();
        if (record.error && !has_expired(record) && failed_query_count++ == 0)
          fmt::println(stderr, "{} failed: {}", record.query.kind, *record.error);
        if (record.error && record.error->code == ErrorCode::kResourceExhausted)
          ++rejected_query_count;
        records.push_back(&record);
      }
    }
    ReferenceTable table(context_.dataset, writer_records_);
    VerificationResult result;
    verify_queries(table, std::move(records), result);
    if (options_.compares_table)
      RETURN_IF_ERROR(compare_table(context_, options_.writes, table, result));
    const uint64_t wrong_write_count =
        table.get_wrong_outcome_count() + table.get_reordered_event_count();
    report_["checks"] = {{"checked_answers", result.checked_answer_count},
                         {"wrong_answers", result.wrong_answer_count},
                         {"stale_snapshots", result.stale_snapshot_count},
                         {"wrong_write_outcomes", wrong_write_count},
                         {"compared_rows", result.compared_row_count},
                         {"wrong_rows", result.wrong_row_count},
                         {"long_scans", measurements_.long_scans.size()},
                         {"expired_long_scans", std::ranges::count_if(measurements_.long_scans,
                                                                      [&](const QueryRecord& scan) {
                                                                        return has_expired(scan);
                                                                      })},
                         {"failed_queries", failed_query_count},
                         {"rejected_queries", rejected_query_count}};
    report_["passed"] = result.wrong_answer_count + result.stale_snapshot_count +
                                wrong_write_count + result.wrong_row_count ==
                            0 &&
                        (failed_query_count == 0 || options_.fault.kind == FaultKind::kKillAll);
    return context_.get_status();
  }

  const BenchmarkOptions& options_;
  RunContext context_;
  ResourceMonitor resource_monitor_;
  QueryLoad query_load_;
  std::vector<QueryRecord> quiet_queries_;
  std::vector<WriterRecord> writer_records_;
  Measurements measurements_;
  Json report_;
};

}  // namespace

Result<void> create_tables(const std::string& dsn, size_t tablet_count, QueryMix query_mix) {
  ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(dsn));
  for (const std::string& statement : get_setup_statements(tablet_count)) {
    RETURN_IF_ERROR(connection.execute_statement(statement));
  }
  if (query_mix == QueryMix::kPortal) {
    for (const char* column : {"customer_id", "tracking_code"})
      RETURN_IF_ERROR(
          connection.execute_statement(fmt::format("CREATE INDEX ON shipments ({})", column)));
  }
  return {};
}

Result<Json> run_benchmark(const BenchmarkOptions& requested_options) {
  BenchmarkOptions options = requested_options;
  if (options.existing_cluster.is_specified()) {
    ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(options.existing_cluster));
    return BenchmarkRun(options, endpoint, options.dsn).run_phases();
  }

  std::string& directory = options.local_cluster.directory;
  directory += "/nyala-bench-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot create {}: {}", directory, std::strerror(errno));
  }
  const absl::Cleanup remove_cluster = [&] {
    if (options.keeps_cluster)
      return fmt::println(stderr, "the cluster is still running in {}", directory);
    if (const auto cluster = get_local_cluster_status(directory)) {
      // The data is about to be deleted, so a graceful shutdown would only cost time.
      for (const NodeStatus& node : cluster->nodes | std::views::reverse) {
        std::ignore = stop_local_node(directory, node.name, node.role != NodeRole::kGateway);
      }
    }
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  };
  RETURN_IF_ERROR(check_free_space(options));
  fmt::println(stderr, "starting {} tablet servers in {}",
               *options.local_cluster.tablet_server_count, directory);
  ASSIGN_OR_RETURN(const LocalClusterStatus cluster, start_local_cluster(options.local_cluster));
  return BenchmarkRun(options, cluster.endpoint, cluster.dsn).run_phases();
}

}  // namespace nyala::workload
