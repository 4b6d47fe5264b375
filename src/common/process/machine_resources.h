// The resources that this process may use and does use.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace nyala {

/// The least --memory-limit within which a tablet server's process stays.
inline constexpr size_t kMinServerMemoryBytes = size_t{256} << 20;

/// Returns how much of a tablet server's memory may be *pinned*: in use for what no flush and no
/// eviction releases. The rest is for the least shares of the other consumers, the program and the
/// allocator. Requires at least kMinServerMemoryBytes.
constexpr size_t get_max_pinned_bytes(size_t limit_bytes) {
  return limit_bytes / 20 * 11 - (size_t{40} << 20);
}

struct CgroupLimits {
  size_t memory_bytes = SIZE_MAX;
  size_t cpu_count = SIZE_MAX;
};

/// Returns the lowest limits of this process's cgroups and their ancestors, of versions 1 and 2.
/// `root` is prepended to every path.
CgroupLimits read_cgroup_limits(const std::string& root = "");

/// Returns the memory of the machine, or the cgroups' limit if that is lower.
size_t get_available_memory_bytes();

/// Returns the number of CPUs in the affinity mask, or the cgroups' quota if that is lower.
size_t get_available_cpu_count();

/// Returns the number after `label` in a /proc file of "label value" lines, or 0.
uint64_t read_labelled_number(const std::string& path, std::string_view label);

/// Returns the resident set size of this process, or 0 if it is unknown.
size_t read_resident_bytes();

/// Makes glibc's allocator keep up to 32 MiB of freed memory, for hosts of the client that cannot
/// link another allocator. Otherwise every large request pays page faults for its buffers. See
/// journal/design/gateway-read-costs.md.
void retain_freed_memory();

}  // namespace nyala
