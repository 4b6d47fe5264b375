#include "workload/resource_usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <set>
#include <thread>

#include "cli/master_connection.h"
#include "common/process/machine_resources.h"
#include "server/process/http_endpoint.h"

namespace nyala::workload {
namespace {

constexpr Duration kRequestTimeout = std::chrono::milliseconds(500);
constexpr char kCpuSecondsSeries[] = "process_cpu_seconds";
constexpr char kWrittenBytesSeries[] = "process_written_bytes";
constexpr char kReadBytesSeries[] = "process_read_bytes";
constexpr std::string_view kSafeTimeBucketPrefix = "nyala_safe_time_wait_seconds_bucket{le=\"";

double read_cpu_seconds(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

bool is_counter(std::string_view name) {
  return name.contains('{') || name.ends_with("_total") || name.ends_with("_sum") ||
         name.ends_with("_count");
}

void add_series(const std::string& name, double value, ResourceUsage& usage) {
  const auto bytes = static_cast<uint64_t>(value);
  if (name == kCpuSecondsSeries) {
    usage.cpu_seconds += value;
  } else if (name == kWrittenBytesSeries) {
    usage.written_bytes += bytes;
  } else if (name == kReadBytesSeries) {
    usage.read_bytes += bytes;
  } else if (name == "nyala_resident_bytes") {
    usage.resident_bytes += bytes;
    usage.max_server_resident_bytes = std::max(usage.max_server_resident_bytes, bytes);
  } else if (name == "nyala_peak_resident_bytes") {
    usage.peak_server_resident_bytes = std::max(usage.peak_server_resident_bytes, bytes);
  } else if (name.starts_with(kSafeTimeBucketPrefix)) {
    usage.safe_time_wait_counts[std::stod(name.substr(kSafeTimeBucketPrefix.size()))] += value;
  } else if (!name.contains('{')) {
    usage.metrics[name] += value;
  }
}

}  // namespace

void ResourceMonitor::Series::update_counter(double new_value) {
  if (new_value < value) offset += value;
  value = new_value;
}

void ResourceMonitor::sample_local_servers(const std::string& directory) {
  const auto cluster = get_local_cluster_status(directory);
  if (!cluster) return;
  std::vector<std::string> http_addresses;
  for (const NodeStatus& node : cluster->nodes) {
    if (node.role != NodeRole::kTabletServer || !node.pid) continue;
    SeriesByName& series = series_by_address_[node.http_address];
    series[kCpuSecondsSeries].update_counter(read_cpu_seconds(*node.pid));
    const std::string io_path = fmt::format("/proc/{}/io", *node.pid);
    series[kWrittenBytesSeries].update_counter(read_labelled_number(io_path, "write_bytes:"));
    series[kReadBytesSeries].update_counter(read_labelled_number(io_path, "read_bytes:"));
    http_addresses.push_back(node.http_address);
  }
  sample_metrics(http_addresses, cluster->http_password);
}

void ResourceMonitor::sample_remote_servers() {
  auto masters = MasterConnection::create_connection(options_.existing_cluster.endpoint);
  if (!masters) return;
  const auto cluster = masters->run_call(kGetClusterStatusMethod, {}, kRequestTimeout);
  if (!cluster) return;
  std::vector<std::string> http_addresses;
  for (const pb::ServerStatus& server : cluster->servers()) {
    if (server.is_live() && !server.http_address().empty())
      http_addresses.push_back(server.http_address());
  }
  sample_metrics(http_addresses, {});
}

void ResourceMonitor::sample_metrics(const std::vector<std::string>& http_addresses,
                                     const std::string& password) {
  std::vector<std::jthread> threads;
  for (const std::string& address : std::set(std::from_range, http_addresses)) {
    threads.emplace_back([address, &password, &series = series_by_address_[address]] {
      parse_metrics(fetch_page(address, "/metrics", kRequestTimeout, password).body, series);
    });
  }
}

void ResourceMonitor::parse_metrics(std::string_view page, SeriesByName& series) {
  for (const std::string_view line : absl::StrSplit(page, '\n')) {
    const auto [name, text] = std::pair<std::string, std::string_view>(absl::StrSplit(line, ' '));
    double value = 0;
    if (!absl::SimpleAtod(text, &value)) continue;
    if (is_counter(name)) {
      series[name].update_counter(value);
    } else {
      series[name].value = value;
    }
  }
}

ResourceUsage ResourceMonitor::measure_usage() {
  const std::string& directory = options_.get_cluster_directory();
  directory.empty() ? sample_remote_servers() : sample_local_servers(directory);
  ResourceUsage usage{.server_count = series_by_address_.size()};
  for (const auto& [address, series_by_name] : series_by_address_) {
    for (const auto& [name, series] : series_by_name)
      add_series(name, series.offset + series.value, usage);
  }
  return usage;
}

uint64_t get_available_memory_bytes() {
  return read_labelled_number("/proc/meminfo", "MemAvailable:") << 10;
}

}  // namespace nyala::workload
