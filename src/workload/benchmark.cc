#include "workload/benchmark.h"

#include <absl/cleanup/cleanup.h>

#include <filesystem>
#include <future>
#include <ranges>

#include "workload/initial_load.h"
#include "workload/page_cache_evictor.h"
#include "workload/query_parts.h"
#include "workload/run_checker.h"
#include "workload/table_history.h"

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
        resource_monitor_(options_),
        query_load_(context_, options_),
        coordinator_(context_, options_) {}

  Result<Json> run_phases() {
    report_ = {{"format_version", 1},
               {"profile", options_.profile},
               {"seed", options_.seed},
               {"rows", options_.row_count},
               {"tablets", options_.tablet_count},
               {"duration_seconds", options_.duration_seconds}};
    if (options_.queries.part_index != 0) {
      ASSIGN_OR_RETURN(report_["query_count"], run_query_part(context_, options_));
      return std::move(report_);
    }
    if (has_phase(Phase::kCreate))
      RETURN_IF_ERROR(create_tables(context_.dsn, options_.tablet_count, options_.creates_indexes));
    if (has_phase(Phase::kLoad)) RETURN_IF_ERROR(load_table());
    if (has_phase(Phase::kRun)) {
      if (!options_.traffic_server_flags.empty()) RETURN_IF_ERROR(add_traffic_server_flags());
      RETURN_IF_ERROR(measure_and_verify());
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
    const LoadPart part{options_.row_count, options_.load_part_index, options_.load_part_count};
    const Clock::time_point start_time = Clock::now();
    auto load = std::async(std::launch::async,
                           [&] { return load_rows(context_, part, options_.tablet_count); });
    while (load.wait_for(5s) == std::future_status::timeout) {
      fmt::println(stderr, "loaded {} of {} rows", context_.acknowledged_row_count.load(),
                   part.row_count / part.count);
    }
    report_["load_rows_per_second"] =
        std::llround(context_.acknowledged_row_count / get_seconds(Clock::now() - start_time));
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

  /// Saves the table's history whether or not the measurement succeeds.
  Result<void> measure_and_verify() {
    options_.writes.writer_count = choose_writer_count(options_.writes, options_.tablet_count);
    RETURN_IF_ERROR(history_.begin_run(context_, options_));
    options_.writes.first_operation_index = history_.get_operation_count();
    if (const Result<void> result = measure_phases(); !result) {
      if (!options_.state_directory.empty())
        RETURN_IF_ERROR(history_.end_run(context_.dataset, writer_records_));
      return result;
    }
    fmt::println(stderr, "checking the answers");
    ASSIGN_OR_RETURN(const auto table, history_.end_run(context_.dataset, writer_records_));
    return verify_results(*table);
  }

  Result<void> measure_phases() {
    std::jthread evictor;
    if (options_.evicts_page_cache) {
      ASSIGN_OR_RETURN(evictor, start_page_cache_eviction(options_.get_cluster_directory()));
    }
    RETURN_IF_ERROR(coordinator_.start_listening());
    RETURN_IF_ERROR(query_load_.open_connections());
    RETURN_IF_ERROR(coordinator_.wait_for_parts());
    RETURN_IF_ERROR(measure_quiet_queries());
    RETURN_IF_ERROR(measure_traffic());
    if (options_.latency_path.empty()) return {};
    return write_latencies(measurements_, options_.latency_path);
  }

  Result<void> measure_quiet_queries() {
    fmt::println(stderr, "running queries without writes");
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
         time = std::min(time + measurements_.interval, time_range.end)) {
      measurements_.usage_samples.push_back(sample_usage());
      fmt::println(stderr, "{:.0f} of {:.0f} s: {} rows acknowledged",
                   get_seconds(time - time_range.start), options_.duration_seconds,
                   context_.acknowledged_row_count.load());
      if (time == time_range.end) break;
    }
  }

  Result<void> measure_traffic() {
    if (const double seconds = options_.start_unix_seconds - convert_to_unix_seconds(Clock::now());
        seconds > 0) {
      context_.sleep_until(Clock::now() + make_duration(seconds) - kStartDelay);
    }
    const TimeRange time_range = measurements_.time_range =
        make_time_range(options_.duration_seconds);
    measurements_.interval = make_duration(options_.interval_seconds);
    coordinator_.announce_start(time_range.start);
    const auto start_task = [](auto task) { return std::async(std::launch::async, task); };
    auto queries = start_task([&] { return query_load_.run_queries(time_range); });
    auto long_scans = start_task([&] { return query_load_.run_long_scans(time_range); });
    auto neighbors = start_task([&] {
      return run_neighbors(context_, options_,
                           get_neighbor_time_range(options_.neighbors, time_range));
    });
    auto sampler = start_task([&] { sample_until_end(); });
    auto fault = start_task([&] {
      auto result =
          inject_faults(context_, options_.fault, options_.get_cluster_directory(), time_range);
      if (!result) context_.stop_run(result.error());
      return result;
    });
    if (options_.has_writes) {
      writer_records_ = run_writers(context_, options_.writes, options_.tablet_count, time_range,
                                    std::bind_front(&TableHistory::log_operations, &history_));
    }
    const double write_seconds =
        std::max(options_.duration_seconds, get_seconds(Clock::now() - time_range.start));
    measurements_.queries = queries.get();
    measurements_.long_scans = long_scans.get();
    measurements_.neighbors = neighbors.get();
    sampler.get();
    fault.wait();
    ASSIGN_OR_RETURN(std::vector<QueryRecord> other_queries, coordinator_.collect_records());
    measurements_.queries.append_range(other_queries | std::views::as_rvalue);
    std::ranges::sort(measurements_.queries, {},
                      [](const QueryRecord& record) { return record.sample.due_time; });
    report_traffic(write_seconds, *fault.get());
    return {};
  }

  void report_traffic(double write_seconds, const FaultRecord& fault_record) {
    const TimeRange time_range = measurements_.time_range;
    uint64_t aborted_commit_count = 0;
    for (const WriterRecord& record : writer_records_) {
      measurements_.write_latencies.append_range(record.latencies);
      aborted_commit_count += record.aborted_commit_count;
    }
    report_["start_unix_seconds"] = convert_to_unix_seconds(time_range.start);
    if (options_.writes.uses_sql) report_["aborted_commits"] = aborted_commit_count;
    report_["write_rows_per_second"] =
        std::llround(context_.acknowledged_row_count / write_seconds);
    report_["completed_queries_per_second"] =
        get_completion_rate(measurements_.queries, time_range);
    report_["acknowledgements"] = summarize_latencies(measurements_.write_latencies, time_range);
    report_["queries"] = summarize_queries(measurements_.queries, time_range);
    report_["rejections"] = summarize_rejections(measurements_.queries, time_range);
    report_["tablet_servers"] =
        summarize_usage(measurements_.usage_samples.front(), measurements_.usage_samples.back());
    const bool has_fault = options_.fault.kind != FaultKind::kNone;
    const TimeRange fault_range = get_fault_time_range(options_.fault, time_range);
    if (has_fault) report_["fault"] = summarize_fault(measurements_, fault_range, fault_record);
    if (options_.long_scans.start_seconds) {
      report_["long_scans"] =
          summarize_long_scans(measurements_, has_fault ? fault_range.start : time_range.end);
    }
    if (!options_.neighbors.kinds.empty()) {
      report_["neighbors"] = summarize_neighbors(
          measurements_, get_neighbor_time_range(options_.neighbors, time_range));
    }
    report_["timeline"] = make_timeline(measurements_);
  }

  Result<void> verify_results(ReferenceTable& table) {
    if (options_.fault.kind == FaultKind::kKillAll) RETURN_IF_ERROR(query_load_.open_connections());
    std::vector<QueryRecord> final_queries;
    // They read the final state, which is the only one that some SQL writers' records determine.
    if (options_.checks_answers && (options_.compares_table || options_.writes.uses_sql))
      final_queries = query_load_.run_queries(make_time_range(kFinalQuerySeconds));
    RunChecker checker(options_);
    checker.add_queries(quiet_queries_, /*is_during_writes=*/false);
    checker.add_queries(measurements_.queries, /*is_during_writes=*/true);
    checker.add_queries(measurements_.long_scans, /*is_during_writes=*/true);
    checker.add_queries(final_queries, /*is_during_writes=*/false);
    for (auto& [kind, record] : measurements_.neighbors) {
      checker.add_queries(record.queries, /*is_during_writes=*/true);
      for (const Error& error : record.errors)
        checker.add_failure(kNeighborNames[std::to_underlying(kind)], error);
    }
    ASSIGN_OR_RETURN(const Json results, checker.run_checks(context_, table));
    report_.update(results);
    return context_.get_status();
  }

  BenchmarkOptions options_;
  RunContext context_;
  ResourceMonitor resource_monitor_;
  TableHistory history_;
  QueryLoad query_load_;
  QueryCoordinator coordinator_;
  std::vector<QueryRecord> quiet_queries_;
  std::vector<WriterRecord> writer_records_;
  Measurements measurements_;
  Json report_;
};

}  // namespace

Result<void> create_tables(const std::string& dsn, size_t tablet_count, bool creates_indexes) {
  ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(dsn));
  for (const std::string& statement : get_setup_statements(tablet_count)) {
    RETURN_IF_ERROR(connection.execute_statement(statement));
  }
  if (creates_indexes) {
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
    std::ignore = stop_local_cluster(directory);
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  };
  if (options.keeps_cluster && options.state_directory.empty())
    options.state_directory = get_default_state_directory(directory);
  RETURN_IF_ERROR(check_free_space(options));
  fmt::println(stderr, "starting {} tablet servers in {}",
               *options.local_cluster.tablet_server_count, directory);
  ASSIGN_OR_RETURN(const LocalClusterStatus cluster, start_local_cluster(options.local_cluster));
  return BenchmarkRun(options, cluster.endpoint, cluster.dsn).run_phases();
}

}  // namespace nyala::workload
