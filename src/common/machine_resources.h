// The resources that this process may use, for choosing default limits at start-up.
#pragma once

#include <cstddef>

namespace nyala {

/// Returns the memory of the machine, or the limit of the container if that is lower.
size_t get_available_memory_bytes();

/// Returns the number of CPUs in the affinity mask, or the container's quota if that is lower.
size_t get_available_cpu_count();

}  // namespace nyala
