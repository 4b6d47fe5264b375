#include "common/process/huge_code_pages.h"

#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <fstream>
#include <span>
#include <string>

namespace nyala {
namespace {

constexpr uintptr_t kHugePageBytes = 2 << 20;
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
/// The copy would read the guard zones between constants.
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

uintptr_t round_down(uintptr_t address, uintptr_t unit) { return address / unit * unit; }
uintptr_t round_up(uintptr_t address, uintptr_t unit) {
  return round_down(address + unit - 1, unit);
}

bool are_huge_pages_enabled() {
  std::ifstream file("/sys/kernel/mm/transparent_hugepage/enabled");
  std::string modes;
  return std::getline(file, modes) && !modes.contains("[never]");
}

struct CodeSearch {
  uintptr_t address = 0;
  /// The huge pages that overlap the segment of `address`, and have only read-only segments.
  uintptr_t begin = 0;
  uintptr_t end = 0;
};

int find_code_range(dl_phdr_info* object, size_t /*size*/, void* argument) {
  CodeSearch& search = *static_cast<CodeSearch*>(argument);
  const auto page_bytes = static_cast<uintptr_t>(sysconf(_SC_PAGESIZE));
  uintptr_t read_only_begin = 0;
  uintptr_t read_only_end = 0;
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & (PF_R | PF_W)) != PF_R) continue;
    const uintptr_t begin = object->dlpi_addr + segment.p_vaddr;
    const uintptr_t end = begin + segment.p_memsz;
    if (round_down(begin, page_bytes) > read_only_end) {
      if (search.end != 0) break;
      read_only_begin = round_down(begin, page_bytes);
    }
    read_only_end = round_up(end, page_bytes);
    if ((segment.p_flags & PF_X) != 0 && search.address >= begin && search.address < end) {
      search.begin = round_down(begin, kHugePageBytes);
      search.end = round_up(end, kHugePageBytes);
    }
  }
  if (search.end == 0) return 0;
  search.begin = std::max(search.begin, round_up(read_only_begin, kHugePageBytes));
  search.end = std::min(search.end, round_down(read_only_end, kHugePageBytes));
  return 1;
}

}  // namespace

size_t move_code_to_huge_pages(const void* address) {
  if (kIsSanitized || !are_huge_pages_enabled()) return 0;
  CodeSearch search{reinterpret_cast<uintptr_t>(address)};
  dl_iterate_phdr(find_code_range, &search);
  if (search.end <= search.begin) return 0;
  const size_t size_bytes = search.end - search.begin;
  void* const reservation = mmap(nullptr, size_bytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reservation == MAP_FAILED) return 0;
  auto* const copy =
      reinterpret_cast<char*>(round_up(reinterpret_cast<uintptr_t>(reservation), kHugePageBytes));
  auto* const code = reinterpret_cast<char*>(search.begin);
  bool is_moved = madvise(copy, size_bytes, MADV_HUGEPAGE) == 0;
  if (is_moved) {
    std::memcpy(copy, code, size_bytes);
    __builtin___clear_cache(copy, copy + size_bytes);
    // mremap replaces the range within one system call, so the range may include this function.
    is_moved = mprotect(copy, size_bytes, PROT_READ | PROT_EXEC) == 0 &&
               mremap(copy, size_bytes, size_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, code) == code;
  }
  munmap(reservation, size_bytes + kHugePageBytes);
  return is_moved ? size_bytes : 0;
}

}  // namespace nyala
