#include "common/machine_resources.h"

#include <malloc.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace nyala {

size_t get_available_memory_bytes() {
  auto available_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const char* path :
       {"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"}) {
    if (size_t limit_bytes = 0; std::ifstream(path) >> limit_bytes) {
      available_bytes = std::min(available_bytes, limit_bytes);
    }
  }
  return available_bytes;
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
  size_t cpu_count = sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus)
                                                                   : sysconf(_SC_NPROCESSORS_ONLN);
  if (size_t quota = 0, period = 0; std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) {
    cpu_count = std::min(cpu_count, (quota + period - 1) / period);
  }
  return std::max<size_t>(1, cpu_count);
}

void retain_freed_memory() {
  constexpr int kRetainedBytes = 32 << 20;
  mallopt(M_MMAP_THRESHOLD, kRetainedBytes);
  mallopt(M_TRIM_THRESHOLD, kRetainedBytes);
}

}  // namespace nyala
