#include "gateway/monitoring/gateway_metrics.h"

#include <filesystem>
#include <utility>

#include "common/process/blocked_signals.h"
#include "common/resource_group.h"
#include "gateway/context/settings.h"
#include "gateway/data_directory.h"
#include "gateway/shared_state.h"

namespace nyala {
namespace {

double take_count(std::atomic<uint64_t>& count) { return static_cast<double>(count.exchange(0)); }

void take_latencies(AtomicHistogram& source, MetricRegistry& registry, const std::string& name,
                    const std::string& help) {
  std::vector<double> counts;
  std::ranges::transform(source.counts, std::back_inserter(counts), take_count);
  get_latency_histogram(registry, name, help)
      .ObserveMultiple(counts, take_count(source.total_microseconds) / 1e6);
}

void take_view_metrics(ViewMetrics& source, MetricRegistry& registry) {
  for (size_t index = 0; index < kViewCounterCount; ++index) {
    const auto [name, help] = describe_view_counter(static_cast<ViewCounter>(index));
    get_counter(registry, fmt::format("nyala_gateway_view_{}_total", name), std::string(help))
        .Increment(take_count(source.counts[index]));
  }
  take_latencies(source.round_waits, registry, "nyala_gateway_view_round_wait_seconds",
                 "Time for which a hit waited for its round");
  take_latencies(source.queue_waits, registry, "nyala_gateway_view_queue_wait_seconds",
                 "Time from the end of a hit's round to its answer, without builds and loads");
  take_latencies(source.load_waits, registry, "nyala_gateway_view_load_wait_seconds",
                 "Time of the hits that waited for a build or a load");
  get_gauge(registry, "nyala_gateway_views", "Views in memory")
      .Set(static_cast<double>(source.view_count));
  get_gauge(registry, "nyala_gateway_view_bytes", "The memory of all views")
      .Set(static_cast<double>(source.size_bytes));
}

void take_scan_thread_metrics(ScanThreadMetrics& source, MetricRegistry& registry) {
  take_latencies(source.loop_delays, registry, "nyala_gateway_scan_thread_delay_seconds",
                 "Lateness of the scan threads' timers");
  get_counter(registry, "nyala_gateway_scan_thread_calls_total", "Their calls to tablet servers")
      .Increment(take_count(source.call_count));
  get_counter(registry, "nyala_gateway_scan_thread_hedged_tablets_total",
              "Tablets that they reissued because of a slow or silent server")
      .Increment(take_count(source.hedged_tablet_count));
  double cpu_ratio = 0;
  uint64_t scan_count = 0;
  uint64_t waiting_read_count = 0;
  for (const ScanThreadMetrics::Gauges& thread : source.threads) {
    cpu_ratio = std::max<double>(cpu_ratio, thread.cpu_ratio);
    scan_count += thread.scan_count;
    waiting_read_count += thread.waiting_read_count;
  }
  get_gauge(registry, "nyala_gateway_scan_thread_cpu_ratio", "The busiest one's share of a CPU")
      .Set(cpu_ratio);
  get_gauge(registry, "nyala_gateway_scan_thread_scans", "Their unfinished scans")
      .Set(static_cast<double>(scan_count));
  get_gauge(registry, "nyala_gateway_scan_thread_waiting_reads",
            "Their reads that wait for a permit")
      .Set(static_cast<double>(waiting_read_count));
}

}  // namespace

uint64_t get_unreviewed_ddl_position() {
  const uint64_t position = get_registration().skipped_position;
  return std::cmp_greater(position, get_settings().reviewed_ddl_position) ? position : 0;
}

Result<void> GatewayMetrics::start_endpoint() {
  if (*get_settings().http_address == '\0') return {};
  const auto find_path = [](const char* path) { return std::filesystem::exists(path) ? path : ""; };
  const HttpEndpointOptions options{
      .address = get_settings().http_address,
      .password_file = find_path(gateway_files::kHttpPassword),
      .credentials_directory = find_path(gateway_files::kCredentialsDirectory),
      .is_insecure = get_settings().is_http_insecure};
  const auto serve_page = [this](const std::string& path) -> HttpResponse {
    if (path != "/health") return {.status = 404, .body = "The pages are /health and /metrics.\n"};
    const char* problem = health_problem_;
    if (problem != nullptr) return {.status = 503, .body = fmt::format("{}\n", problem)};
    // All gateways skip the same statements, so a load balancer must keep using them.
    const uint64_t position = get_unreviewed_ddl_position();
    if (position == 0) return {.body = "ready\n"};
    return {.body = fmt::format("ready\nwarning: skipped DDL up to log position {}\n", position)};
  };
  const BlockedSignals blocked_signals;
  ASSIGN_OR_RETURN(endpoint_, HttpEndpoint::start_endpoint(options, registry_, serve_page));
  return {};
}

void GatewayMetrics::add_group_statements(const std::vector<HistoryRow>& rows) {
  std::map<std::string, WorkCounters> sums;
  for (const HistoryRow& row : rows) {
    if (group_labels_.size() <= kMaxResourceGroupCount) group_labels_.insert(row.resource_group);
    sums[group_labels_.contains(row.resource_group) ? row.resource_group : "(other)"].add_counters(
        row.counters);
  }
  for (const auto& [label, counters] : sums) {
    const auto add_value = [&](const char* name, const char* help, double value) {
      prometheus::BuildCounter()
          .Name(name)
          .Help(help)
          .Register(registry_)
          .Add({{"group", label}})
          .Increment(value);
    };
    using Seconds = std::chrono::duration<double>;
    add_value("nyala_group_statements_total", "Statements that have ended",
              static_cast<double>(counters.call_count));
    add_value("nyala_group_errors_total", "Those that have failed",
              static_cast<double>(counters.error_count));
    add_value("nyala_group_cpu_seconds_total", "Their CPU time in sessions and on tablet servers",
              Seconds(counters.gateway_cpu_time + counters.server_cpu_time).count());
    add_value("nyala_group_wait_seconds_total",
              "Their wait for the slots of the group and the gateway",
              Seconds(counters.admission_wait).count());
  }
}

std::vector<pb::Metric> GatewayMetrics::update_metrics(size_t session_count,
                                                       size_t running_statement_count) {
  StatementCounters& counters = get_shared_state().statement_counters;
  take_latencies(counters.latencies, registry_, "nyala_gateway_statement_seconds",
                 "Time from the start of a statement or pipeline to its end");
  take_view_metrics(get_shared_state().view_metrics, registry_);
  take_scan_thread_metrics(get_shared_state().scan_thread_metrics, registry_);
  get_counter(registry_, "nyala_gateway_errors_total", "Errors that statements have returned")
      .Increment(take_count(counters.error_count));
  const auto set_gauge = [&](const char* name, const char* help, size_t value) {
    get_gauge(registry_, name, help).Set(static_cast<double>(value));
  };
  set_gauge("nyala_gateway_sessions", "Open SQL sessions", session_count);
  set_gauge("nyala_gateway_max_sessions", "The setting max_connections", MaxConnections);
  set_gauge("nyala_gateway_running_statements", "Statements that run or wait",
            running_statement_count);
  set_gauge("nyala_gateway_is_ready", "1 while /health succeeds", health_problem_ == nullptr);
  return summary_.summarize_metrics(
      registry_, MonotonicTime(std::chrono::steady_clock::now().time_since_epoch()));
}

}  // namespace nyala
