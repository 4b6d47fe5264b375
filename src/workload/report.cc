#include "workload/report.h"

#include <cmath>
#include <fstream>

#include "common/process/metrics.h"

namespace nyala::workload {
namespace {

/// The time that the cluster has to adapt to a lasting fault.
constexpr Duration kSettlingTime = std::chrono::seconds(5);
/// How long the effect of the start and of the end of a fault is measured.
constexpr Duration kOnsetTime = std::chrono::seconds(10);
constexpr Duration kReturnTime = std::chrono::seconds(30);
/// A request that was in flight when a disturbance began was due slightly before it.
constexpr Duration kInFlightTime = std::chrono::milliseconds(100);

double round_figure(double value) { return std::round(value * 1000) / 1000; }

void print_latency_row(std::string_view name, const Json& figures, const Json& quiet_figures) {
  fmt::print("  {:<16}{:>8}", name, figures["count"].get<size_t>());
  for (const char* key : {"p50_ms", "p99_ms", "max_ms"})
    fmt::print("{:>11.2f}", figures[key].get<double>());
  if (!quiet_figures.is_null()) fmt::print("{:>14.2f}", quiet_figures["p50_ms"].get<double>());
  fmt::print("\n");
}

/// Interpolates within the histogram bucket that holds the quantile of the waits between two
/// samples.
double estimate_safe_time_wait_ms(const ResourceUsage& first, const ResourceUsage& last,
                                  double quantile) {
  std::map<double, double> counts = last.safe_time_wait_counts;
  for (const auto& [bound, count] : first.safe_time_wait_counts) counts[bound] -= count;
  return round_figure(1e3 * estimate_quantile(counts, quantile));
}

Json get_query_p99_ms(const Measurements& measurements, TimeRange time_range) {
  return summarize_queries(measurements.queries, time_range)["all"]["p99_ms"];
}

std::span<const QueryRecord> select_records(std::span<const QueryRecord> records,
                                            TimeRange time_range) {
  const auto get_due_time = [](const QueryRecord& record) { return record.sample.due_time; };
  const auto first = std::ranges::lower_bound(records, time_range.start, {}, get_due_time);
  return {first, std::ranges::lower_bound(first, records.end(), time_range.end, {}, get_due_time)};
}

void print_timeline(const Json& timeline) {
  constexpr std::string_view kFormat = "  {:>8}{:>22}{:>22}{:>22}{:>10}\n";
  fmt::print(kFormat, "until s", "write p50/p99", "status_board p50/p99", "all queries p50/p99",
             "rejected");
  for (const Json& interval : timeline) {
    const auto format_latency = [&](const char* key) {
      return fmt::format("{:.1f}/{:.1f}", interval[key]["p50_ms"].get<double>(),
                         interval[key]["p99_ms"].get<double>());
    };
    fmt::print(kFormat, interval["end_seconds"].get<double>(), format_latency("acknowledgements"),
               format_latency("status_board"), format_latency("all_queries"),
               interval["rejections"]["count"].get<size_t>());
  }
}

}  // namespace

Json summarize_latencies(std::span<const LatencySample> samples, TimeRange time_range) {
  std::vector<Duration> latencies;
  for (const LatencySample& sample : samples) {
    if (sample.due_time >= time_range.start && sample.due_time < time_range.end)
      latencies.push_back(sample.latency);
  }
  std::ranges::sort(latencies);
  const auto get_quantile_ms = [&](double quantile) {
    if (latencies.empty()) return 0.0;
    return round_figure(
        1e3 *
        get_seconds(latencies[static_cast<size_t>(std::ceil(quantile * latencies.size())) - 1]));
  };
  return {{"count", latencies.size()},
          {"p50_ms", get_quantile_ms(0.5)},
          {"p99_ms", get_quantile_ms(0.99)},
          {"max_ms", get_quantile_ms(1)}};
}

Json summarize_queries(std::span<const QueryRecord> records, TimeRange time_range) {
  std::vector<LatencySample> all_samples;
  std::array<std::vector<LatencySample>, kMixedQueryKindCount> samples_by_kind;
  for (const QueryRecord& record : select_records(records, time_range)) {
    if (record.error) continue;
    all_samples.push_back(record.sample);
    samples_by_kind[std::to_underlying(record.query.kind)].push_back(record.sample);
  }
  Json summary;
  for (uint8_t kind = 0; kind < kMixedQueryKindCount; ++kind) {
    summary[format_as(QueryKind{kind})] = summarize_latencies(samples_by_kind[kind], time_range);
  }
  summary["all"] = summarize_latencies(all_samples, time_range);
  return summary;
}

Json summarize_rejections(std::span<const QueryRecord> records, TimeRange time_range) {
  std::vector<LatencySample> samples;
  for (const QueryRecord& record : select_records(records, time_range)) {
    if (record.has_error(ErrorCode::kResourceExhausted))
      samples.push_back({record.sample.due_time, record.sample.latency - record.queue_time});
  }
  return summarize_latencies(samples, time_range);
}

double get_completion_rate(std::span<const QueryRecord> records, TimeRange time_range) {
  const auto count = std::ranges::count_if(records, [&](const QueryRecord& record) {
    return !record.error && record.sample.due_time + record.sample.latency < time_range.end;
  });
  return round_figure(count / get_seconds(time_range.end - time_range.start));
}

Json summarize_usage(const UsageSample& first, const UsageSample& last) {
  const double seconds = get_seconds(last.time - first.time);
  const auto get_increase = [&](const std::string& metric) {
    const auto get_value = [&](const UsageSample& sample) {
      return sample.usage.metrics.contains(metric) ? sample.usage.metrics.at(metric) : 0;
    };
    return get_value(last) - get_value(first);
  };
  const double scanned_row_count = std::max(1.0, get_increase("nyala_scanned_rows_total"));
  const double cached_row_count = get_increase("nyala_scan_cache_hit_rows_total");
  const double scan_cpu_seconds = get_increase("nyala_scan_cpu_seconds_total");
  const double written_bytes = static_cast<double>(last.usage.written_bytes) -
                               static_cast<double>(first.usage.written_bytes);
  const double replicated_bytes =
      get_replica_count(last.usage.server_count) * (last.submitted_bytes - first.submitted_bytes);
  const double read_bytes =
      static_cast<double>(last.usage.read_bytes) - static_cast<double>(first.usage.read_bytes);
  const double cpu_seconds = last.usage.cpu_seconds - first.usage.cpu_seconds;
  const double operation_count =
      std::max<uint64_t>(1, last.operation_count - first.operation_count);
  const auto get_amplification = [&](double bytes) {
    return replicated_bytes == 0 ? 0 : round_figure(bytes / replicated_bytes);
  };
  return {
      {"count", last.usage.server_count},
      {"cpu_cores", round_figure(cpu_seconds / seconds)},
      {"scan_cpu_cores", round_figure(scan_cpu_seconds / seconds)},
      {"scan_ns_per_row", round_figure(1e9 * scan_cpu_seconds / scanned_row_count)},
      {"scan_cache_hit_rate",
       round_figure(cached_row_count / (cached_row_count + scanned_row_count))},
      {"disk_write_bytes_per_second", std::llround(written_bytes / seconds)},
      {"cpu_us_per_operation", round_figure(1e6 * cpu_seconds / operation_count)},
      {"file_reads_per_operation",
       round_figure(get_increase("nyala_storage_file_reads_total") / operation_count)},
      {"disk_read_bytes_per_operation", std::llround(read_bytes / operation_count)},
      {"resident_bytes", last.usage.resident_bytes},
      {"max_server_resident_bytes", last.usage.max_server_resident_bytes},
      {"peak_server_resident_bytes", last.usage.peak_server_resident_bytes},
      {"log_write_amplification", get_amplification(get_increase("nyala_wal_written_bytes_total"))},
      {"file_write_amplification",
       get_amplification(get_increase("nyala_storage_flush_bytes_total") +
                         get_increase("nyala_storage_merge_bytes_total"))},
      {"safe_time_wait_p50_ms", estimate_safe_time_wait_ms(first.usage, last.usage, 0.5)},
      {"safe_time_wait_p99_ms", estimate_safe_time_wait_ms(first.usage, last.usage, 0.99)},
      {"elections_won", std::llround(get_increase("nyala_raft_elections_won_total"))}};
}

Json make_timeline(const Measurements& measurements) {
  Json timeline = Json::array();
  for (size_t index = 1; index < measurements.usage_samples.size(); ++index) {
    const UsageSample& first = measurements.usage_samples[index - 1];
    const UsageSample& last = measurements.usage_samples[index];
    const Clock::time_point start =
        measurements.time_range.start + (index - 1) * measurements.interval;
    const TimeRange interval{start,
                             std::min(start + measurements.interval, measurements.time_range.end)};
    const Json queries = summarize_queries(measurements.queries, interval);
    timeline.push_back(
        {{"end_seconds", round_figure(get_seconds(interval.end - measurements.time_range.start))},
         {"acknowledgements", summarize_latencies(measurements.write_latencies, interval)},
         {"status_board", queries["status_board"]},
         {"all_queries", queries["all"]},
         {"queries", queries},
         {"rejections", summarize_rejections(measurements.queries, interval)},
         {"tablet_servers", summarize_usage(first, last)},
         {"metrics", last.usage.metrics}});
  }
  return timeline;
}

Json summarize_fault(const Measurements& measurements, TimeRange fault_range,
                     const FaultRecord& record) {
  const TimeRange affected_range{fault_range.start - kInFlightTime, measurements.time_range.end};
  const auto get_longest_stall_ms = [&](std::span<const LatencySample> samples) {
    return samples.empty() ? Json() : summarize_latencies(samples, affected_range)["max_ms"];
  };
  const TimeRange healthy_range{measurements.time_range.start, affected_range.start};
  const TimeRange settled_range{fault_range.start + kSettlingTime, fault_range.end};
  const TimeRange return_range{fault_range.end, fault_range.end + kReturnTime};
  const auto get_p99_from = [&](int seconds) {
    return get_query_p99_ms(measurements,
                            {fault_range.start + std::chrono::seconds(seconds), fault_range.end});
  };
  return {{"start_seconds", get_seconds(fault_range.start - measurements.time_range.start)},
          {"end_seconds", get_seconds(fault_range.end - measurements.time_range.start)},
          {"longest_write_stall_ms", get_longest_stall_ms(measurements.write_latencies)},
          {"unaffected_write_stall_ms", get_longest_stall_ms(record.unaffected_write_latencies)},
          {"query_p99_before_ms", get_query_p99_ms(measurements, healthy_range)},
          {"query_p99_settled_ms", get_query_p99_ms(measurements, settled_range)},
          {"write_p99_before_ms",
           summarize_latencies(measurements.write_latencies, healthy_range)["p99_ms"]},
          {"write_p99_settled_ms",
           summarize_latencies(measurements.write_latencies, settled_range)["p99_ms"]},
          {"query_p99_after_ms",
           get_query_p99_ms(measurements, {fault_range.start, fault_range.start + kOnsetTime})},
          {"longest_query_ms",
           summarize_queries(measurements.queries,
                             {affected_range.start, fault_range.end})["all"]["max_ms"]},
          {"query_p99_from_1s_ms", get_p99_from(1)},
          {"query_p99_from_3s_ms", get_p99_from(3)},
          {"query_p99_return_ms", get_query_p99_ms(measurements, return_range)},
          {"write_p99_return_ms",
           summarize_latencies(measurements.write_latencies, return_range)["p99_ms"]},
          {"restart_seconds", get_seconds(record.restart_duration)}};
}

Json summarize_long_scans(const Measurements& measurements, Clock::time_point end_time) {
  TimeRange before{measurements.time_range.start, measurements.time_range.end};
  TimeRange during{measurements.time_range.start, end_time};
  for (const QueryRecord& scan : measurements.long_scans) {
    before.end = std::min(before.end, scan.sample.due_time);
    during.start = std::max(during.start, scan.sample.due_time);
    if (!scan.error) during.end = std::min(during.end, scan.sample.due_time + scan.sample.latency);
  }
  return {{"query_p99_before_ms", get_query_p99_ms(measurements, before)},
          {"query_p99_during_ms", get_query_p99_ms(measurements, during)}};
}

Json summarize_neighbors(const Measurements& measurements, TimeRange neighbor_range) {
  const TimeRange alone_range{measurements.time_range.start, neighbor_range.start - kInFlightTime};
  const Json beside = summarize_queries(measurements.queries, neighbor_range)["all"];
  Json summary = {
      {"start_seconds", get_seconds(neighbor_range.start - measurements.time_range.start)},
      {"query_p99_alone_ms", get_query_p99_ms(measurements, alone_range)},
      {"query_p99_beside_ms", beside["p99_ms"]},
      {"longest_query_ms", beside["max_ms"]},
      {"write_p99_alone_ms",
       summarize_latencies(measurements.write_latencies, alone_range)["p99_ms"]},
      {"write_p99_beside_ms",
       summarize_latencies(measurements.write_latencies, neighbor_range)["p99_ms"]}};
  const double seconds = get_seconds(neighbor_range.end - neighbor_range.start);
  for (const auto& [kind, record] : measurements.neighbors) {
    Json figures = summarize_latencies(record.latencies, neighbor_range);
    figures.update({{"sessions", record.session_count},
                    {"per_second", round_figure(record.latencies.size() / seconds)},
                    {"rows_per_second", std::llround(record.row_count / seconds)},
                    {"failures", record.errors.size()}});
    summary[kNeighborNames[std::to_underlying(kind)]] = std::move(figures);
  }
  return summary;
}

Result<void> write_latencies(const Measurements& measurements, const std::string& path) {
  std::ofstream output(path);
  const auto write_sample = [&](std::string_view operation, const LatencySample& sample,
                                Timestamp snapshot) {
    output << fmt::format("{},{:.3f},{:.3f},{}\n", operation,
                          convert_to_unix_seconds(sample.due_time),
                          1e3 * get_seconds(sample.latency), snapshot.value);
  };
  output << "operation,due_unix_seconds,latency_ms,snapshot\n";
  for (const LatencySample& sample : measurements.write_latencies)
    write_sample("write", sample, {});
  for (const QueryRecord& record : measurements.queries) {
    if (!record.error)
      write_sample(format_as(record.query.kind), record.sample, record.snapshot_timestamp);
  }
  if (output.flush()) return {};
  return make_error(ErrorCode::kIoError, "cannot write {}: {}", path, std::strerror(errno));
}

void print_report(const Json& report) {
  if (report.contains("queries")) {
    fmt::println("  {:<16}{:>8}{:>11}{:>11}{:>11}{:>14}", "", "count", "p50 ms", "p99 ms", "max ms",
                 "quiet p50 ms");
    print_latency_row("write batch", report["acknowledgements"], {});
    for (const auto& [name, figures] : report["queries"].items()) {
      if (figures["count"] != 0) print_latency_row(name, figures, report["quiet_queries"][name]);
    }
    if (report["rejections"]["count"] != 0)
      print_latency_row("rejections", report["rejections"], {});
    if (report["timeline"].size() > 1) print_timeline(report["timeline"]);
  }
  for (const auto& [key, value] : report.items()) {
    if (!key.ends_with("queries") && key != "acknowledgements" && key != "rejections" &&
        key != "timeline") {
      fmt::println("{}: {}", key, value.dump());
    }
  }
}

}  // namespace nyala::workload
