#include "common/process/heap_prefaulter.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <fstream>
#include <memory>
#include <sstream>
#include <vector>

#include "common/process/machine_resources.h"

namespace nyala {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(100);
/// For a process far below kMinResidentBytes, whose idle cost polling would otherwise raise by a
/// sixth.
constexpr std::chrono::milliseconds kSmallProcessPollInterval = std::chrono::seconds(1);
constexpr uintptr_t kHugePageBytes = 2 << 20;
/// Huge pages would multiply the size of a smaller process.
constexpr size_t kMinResidentBytes = 256 << 20;
/// Only an empty chunk of mimalloc's arenas, which has 32 MiB, can hold a block of this size.
constexpr size_t kBlockBytes = 31 << 20;
constexpr size_t kMaxBlockCount = 8;
/// MADV_POPULATE_WRITE, which the C library's headers may lack. It leaves the contents unchanged.
constexpr int kPopulateAdvice = 23;

/// A kernel that lacks `advice` rejects it, which costs only speed.
void advise_range(uintptr_t begin, size_t size_bytes, int advice) {
  madvise(reinterpret_cast<void*>(begin), size_bytes, advice);
}

/// The packaged mimalloc never asks for huge pages, and cannot list its arenas of 1 GiB or more.
void advise_huge_pages() {
  constexpr uintptr_t kMinArenaBytes = 512 << 20;
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    uintptr_t begin = 0;
    uintptr_t end = 0;
    char separator = 0;
    std::istringstream(line) >> std::hex >> begin >> separator >> end;
    if (end - begin >= kMinArenaBytes && line.contains(" rw-p 00000000 00:00 0 ")) {
      advise_range(begin, end - begin, MADV_HUGEPAGE);
    }
  }
}

/// Returns the addresses of the huge pages in the next `block_count` blocks of the allocator.
std::vector<uintptr_t> find_next_free_pages(size_t block_count) {
  std::vector<std::unique_ptr<char[]>> blocks;
  std::vector<uintptr_t> pages;
  while (blocks.size() < block_count) {
    blocks.push_back(std::make_unique_for_overwrite<char[]>(kBlockBytes));
    const auto begin = reinterpret_cast<uintptr_t>(blocks.back().get());
    for (uintptr_t page = begin & -kHugePageBytes; page < begin + kBlockBytes;
         page += kHugePageBytes) {
      pages.push_back(page);
    }
  }
  return pages;
}

void prefault_heap(std::stop_token stop_token, size_t limit_bytes) {
  sigset_t all_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
  pthread_setname_np(pthread_self(), "prefault");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any wakeup;
  std::vector<uintptr_t> resident_pages;
  auto poll_interval = kPollInterval;
  while (!wakeup.wait_for(lock, stop_token, poll_interval,
                          [&] { return stop_token.stop_requested(); })) {
    const size_t resident_bytes = read_resident_bytes();
    poll_interval =
        resident_bytes < kMinResidentBytes / 4 ? kSmallProcessPollInterval : kPollInterval;
    if (resident_bytes < kMinResidentBytes || resident_bytes > limit_bytes) continue;
    std::vector<uintptr_t> pages =
        find_next_free_pages(std::min(resident_bytes / 8 / kBlockBytes, kMaxBlockCount));
    if (pages == resident_pages) continue;
    advise_huge_pages();
    // One page at a time, because each call holds a lock that mmap needs.
    for (const uintptr_t page : pages) advise_range(page, kHugePageBytes, kPopulateAdvice);
    resident_pages = std::move(pages);
  }
}

}  // namespace

HeapPrefaulter::HeapPrefaulter(size_t limit_bytes) : thread_(prefault_heap, limit_bytes) {}

}  // namespace nyala
