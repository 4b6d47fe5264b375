// The resources that this process may use and does use.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace nyala {

/// Returns the memory of the machine, or the limit of the container if that is lower.
size_t get_available_memory_bytes();

/// Returns the number of CPUs in the affinity mask, or the container's quota if that is lower.
size_t get_available_cpu_count();

/// Returns the number after `label` in a /proc file of "label value" lines, or 0.
uint64_t read_labelled_number(const std::string& path, std::string_view label);

/// Returns the resident set size of this process, or 0 if it is unknown.
size_t read_resident_bytes();

/// Makes glibc's allocator keep up to 32 MiB of freed memory, for hosts of the client that cannot
/// link another allocator. Otherwise every large request pays page faults for its buffers. See
/// journal/gateway-read-costs.md.
void retain_freed_memory();

}  // namespace nyala
