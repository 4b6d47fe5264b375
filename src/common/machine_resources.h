// The resources that this process may use and does use.
#pragma once

#include <cstddef>

namespace nyala {

/// Returns the memory of the machine, or the limit of the container if that is lower.
size_t get_available_memory_bytes();

/// Returns the number of CPUs in the affinity mask, or the container's quota if that is lower.
size_t get_available_cpu_count();

/// Returns the resident set size of this process, or 0 if it is unknown.
size_t read_resident_bytes();

/// Asks the kernel to back the allocator's present arenas with transparent huge pages from now on.
void advise_huge_pages();

}  // namespace nyala
