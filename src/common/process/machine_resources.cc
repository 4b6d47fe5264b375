#include "common/process/machine_resources.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <malloc.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace nyala {
namespace {

namespace fs = std::filesystem;

bool has_list_item(std::string_view list, std::string_view item) {
  return std::ranges::contains(std::vector<std::string_view>(absl::StrSplit(list, ',')), item);
}

fs::path unescape_path(std::string_view field) {
  std::string path;
  return absl::CUnescape(field, &path) ? fs::path(path) : fs::path(field);
}

/// Returns the directories of this process's cgroup and its visible ancestors, in the version 1
/// hierarchy of `controller`, or in that of version 2 if it is empty. See cgroups(7) and
/// proc_pid_mountinfo(5) for the formats.
std::vector<fs::path> list_cgroup_directories(const std::string& root,
                                              std::string_view controller) {
  fs::path cgroup;
  std::ifstream memberships(root + "/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && has_list_item(fields[1], controller)) cgroup = fields[2];
  }
  std::vector<fs::path> directories;
  std::ifstream mounts(root + "/proc/self/mountinfo");
  for (std::string line; !cgroup.empty() && std::getline(mounts, line);) {
    const std::vector<std::string_view> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10) continue;
    const std::string_view type = fields[fields.size() - 3];
    if (controller.empty() ? type != "cgroup2"
                           : type != "cgroup" || !has_list_item(fields.back(), controller)) {
      continue;
    }
    // A container mounts only a subtree of the hierarchy.
    const fs::path relative_path = cgroup.lexically_relative(unescape_path(fields[3]));
    if (relative_path.empty() || *relative_path.begin() == "..") continue;
    directories.emplace_back(root + unescape_path(fields[4]).string());
    for (const fs::path& name : relative_path) directories.push_back(directories.back() / name);
  }
  return directories;
}

}  // namespace

CgroupLimits read_cgroup_limits(const std::string& root) {
  CgroupLimits limits;
  // Without a limit, these files contain "max" or -1.
  const auto read_memory_limit = [&](const fs::path& path) {
    if (int64_t size_bytes = 0; std::ifstream(path) >> size_bytes && size_bytes > 0) {
      limits.memory_bytes = std::min<size_t>(limits.memory_bytes, size_bytes);
    }
  };
  const auto add_cpu_quota = [&](int64_t quota, int64_t period) {
    if (quota <= 0 || period <= 0) return;
    limits.cpu_count = std::min<size_t>(limits.cpu_count, (quota + period - 1) / period);
  };
  int64_t quota = 0;
  int64_t period = 0;
  for (const fs::path& directory : list_cgroup_directories(root, "")) {
    read_memory_limit(directory / "memory.max");
    read_memory_limit(directory / "memory.high");
    if (std::ifstream(directory / "cpu.max") >> quota >> period) add_cpu_quota(quota, period);
  }
  for (const fs::path& directory : list_cgroup_directories(root, "memory")) {
    read_memory_limit(directory / "memory.limit_in_bytes");
  }
  for (const fs::path& directory : list_cgroup_directories(root, "cpu")) {
    if (std::ifstream(directory / "cpu.cfs_quota_us") >> quota &&
        std::ifstream(directory / "cpu.cfs_period_us") >> period) {
      add_cpu_quota(quota, period);
    }
  }
  return limits;
}

size_t get_available_memory_bytes() {
  return std::min(static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                  read_cgroup_limits().memory_bytes);
}

uint64_t read_labelled_number(const std::string& path, std::string_view label) {
  std::ifstream input(path);
  uint64_t number = 0;
  for (std::string word; input >> word;) {
    if (word == label && input >> number) break;
  }
  return number;
}

size_t read_resident_bytes() {
  size_t virtual_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * static_cast<size_t>(sysconf(_SC_PAGESIZE));
}

size_t get_available_cpu_count() {
  cpu_set_t cpus;
  const size_t cpu_count = sched_getaffinity(0, sizeof cpus, &cpus) == 0
                               ? CPU_COUNT(&cpus)
                               : sysconf(_SC_NPROCESSORS_ONLN);
  return std::max<size_t>(1, std::min(cpu_count, read_cgroup_limits().cpu_count));
}

void retain_freed_memory() {
  constexpr int kRetainedBytes = 32 << 20;
  mallopt(M_MMAP_THRESHOLD, kRetainedBytes);
  mallopt(M_TRIM_THRESHOLD, kRetainedBytes);
}

}  // namespace nyala
