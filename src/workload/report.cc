#include "workload/report.h"

#include <cmath>
#include <fstream>

#include "common/process/metrics.h"

namespace nyala::workload {
namespace {

/// The time that the cluster has to adapt to a lasting fault.
constexpr Duration kSettlingTime = std::chrono::seconds(5);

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
  for (const QueryRecord& record : records) {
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
    const TimeRange interval{first.time, last.time};
    const Json queries = summarize_queries(measurements.queries, interval);
    timeline.push_back(
        {{"end_seconds", round_figure(get_seconds(last.time - measurements.time_range.start))},
         {"acknowledgements", summarize_latencies(measurements.write_latencies, interval)},
         {"status_board", queries["status_board"]},
         {"all_queries", queries["all"]},
         {"tablet_servers", summarize_usage(first, last)},
         {"metrics", last.usage.metrics}});
  }
  return timeline;
}

Json summarize_fault(const Measurements& measurements, TimeRange fault_range,
                     const FaultRecord& record) {
  // A write that was in flight when the fault began was due slightly before it.
  const TimeRange affected_range{fault_range.start - std::chrono::milliseconds(100),
                                 measurements.time_range.end};
  const auto get_longest_stall_ms = [&](std::span<const LatencySample> samples) {
    return samples.empty() ? Json() : summarize_latencies(samples, affected_range)["max_ms"];
  };
  const TimeRange healthy_range{measurements.time_range.start, affected_range.start};
  const TimeRange settled_range{fault_range.start + kSettlingTime, fault_range.end};
  return {
      {"start_seconds", get_seconds(fault_range.start - measurements.time_range.start)},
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
       get_query_p99_ms(measurements, {fault_range.start, fault_range.start + kSampleInterval})},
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

Result<void> write_latencies(const Measurements& measurements, const std::string& path) {
  const Duration unix_offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  std::ofstream output(path);
  const auto write_sample = [&](std::string_view operation, const LatencySample& sample,
                                Timestamp snapshot) {
    output << fmt::format("{},{:.3f},{:.3f},{}\n", operation,
                          get_seconds(sample.due_time.time_since_epoch() + unix_offset),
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
  }
  for (const auto& [key, value] : report.items()) {
    if (!key.ends_with("queries") && key != "acknowledgements" && key != "timeline") {
      fmt::println("{}: {}", key, value.dump());
    }
  }
}

}  // namespace nyala::workload
