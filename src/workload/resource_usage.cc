#include "workload/resource_usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <fstream>

#include "server/http_endpoint.h"

namespace nyala::workload {
namespace {

/// Returns the number after `label` in a /proc file of "label value" lines, or 0.
uint64_t read_labelled_number(const std::string& path, std::string_view label) {
  std::ifstream input(path);
  uint64_t number = 0;
  for (std::string word; input >> word;) {
    if (word == label && input >> number) break;
  }
  return number;
}

double read_cpu_seconds(int pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) == 0) clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void add_metrics(const std::string& http_address, const std::string& password,
                 std::map<std::string, double>& metrics) {
  constexpr auto kTimeout = std::chrono::milliseconds(500);
  const HttpResponse response = fetch_page(http_address, "/metrics", kTimeout, password);
  for (const std::string_view line : absl::StrSplit(response.body, '\n')) {
    const std::pair<std::string, std::string_view> fields = absl::StrSplit(line, ' ');
    double value = 0;
    if (!fields.first.contains('{') && absl::SimpleAtod(fields.second, &value))
      metrics[fields.first] += value;
  }
}

}  // namespace

ResourceUsage measure_resource_usage(const LocalClusterStatus& cluster) {
  ResourceUsage usage;
  for (const NodeStatus& node : cluster.nodes) {
    if (node.role != NodeRole::kTabletServer || !node.pid) continue;
    const uint64_t resident_bytes =
        read_labelled_number(fmt::format("/proc/{}/status", *node.pid), "VmRSS:") << 10;
    usage.cpu_seconds += read_cpu_seconds(*node.pid);
    usage.resident_bytes += resident_bytes;
    usage.max_server_resident_bytes = std::max(usage.max_server_resident_bytes, resident_bytes);
    usage.written_bytes +=
        read_labelled_number(fmt::format("/proc/{}/io", *node.pid), "write_bytes:");
    add_metrics(node.http_address, cluster.http_password, usage.metrics);
  }
  return usage;
}

uint64_t get_available_memory_bytes() {
  return read_labelled_number("/proc/meminfo", "MemAvailable:") << 10;
}

}  // namespace nyala::workload
