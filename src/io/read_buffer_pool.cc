#include "io/read_buffer_pool.h"

#include <sys/mman.h>

#include <bit>

namespace nyala {
namespace {

constexpr size_t kUnitBytes = 16 << 10;
constexpr size_t kSegmentBytes = 64 * kUnitBytes;
constexpr size_t kHugePageBytes = 2 << 20;

size_t get_padding_bytes(const char* address, size_t alignment) {
  return -reinterpret_cast<uintptr_t>(address) % alignment;
}

/// Returns the lowest `unit_count` adjacent bits that are clear in `used_mask`, or 0.
uint64_t find_free_units(uint64_t used_mask, size_t unit_count) {
  uint64_t starts = ~used_mask;
  for (size_t length = 1; length < unit_count && starts != 0; ++length) starts &= starts >> 1;
  return starts == 0 ? 0 : ~uint64_t{0} >> (64 - unit_count) << std::countr_zero(starts);
}

}  // namespace

void ReadBufferDeleter::operator()(char* memory) const {
  if (used_units != nullptr) {
    used_units->fetch_and(~unit_mask);
  } else {
    delete[] (memory - padding_bytes);
  }
}

ReadBufferPool::ReadBufferPool(size_t capacity_bytes) {
  const size_t size_bytes = capacity_bytes / kHugePageBytes * kHugePageBytes;
  if (size_bytes == 0) return;
  void* const address = mmap(nullptr, size_bytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return;
  mapping_ = {static_cast<char*>(address), size_bytes + kHugePageBytes};
  memory_ = &mapping_[get_padding_bytes(mapping_.data(), kHugePageBytes)];
  madvise(memory_, size_bytes, MADV_HUGEPAGE);
  used_units_ = std::vector<std::atomic<uint64_t>>(size_bytes / kSegmentBytes);
}

ReadBufferPool::~ReadBufferPool() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

ReadBuffer ReadBufferPool::allocate_buffer(size_t size_bytes, size_t alignment) {
  const size_t unit_count = (size_bytes + kUnitBytes - 1) / kUnitBytes;
  const bool fits_segment = size_bytes != 0 && size_bytes <= kSegmentBytes;
  for (size_t segment = 0; fits_segment && segment < used_units_.size(); ++segment) {
    std::atomic<uint64_t>& used_units = used_units_[segment];
    uint64_t used_mask = used_units.load();
    while (const uint64_t mask = find_free_units(used_mask, unit_count)) {
      if (!used_units.compare_exchange_weak(used_mask, used_mask | mask)) continue;
      char* const memory = memory_ + segment * kSegmentBytes + std::countr_zero(mask) * kUnitBytes;
      return {{memory, {&used_units, mask}}, {memory, size_bytes}};
    }
  }
  char* memory = new char[size_bytes + alignment - 1];
  const size_t padding_bytes = get_padding_bytes(memory, alignment);
  memory += padding_bytes;
  return {{memory, {.padding_bytes = padding_bytes}}, {memory, size_bytes}};
}

}  // namespace nyala
