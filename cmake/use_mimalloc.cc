// Replaces operator new and delete in the executable that links this file. The packaged mimalloc
// library does not override them by itself. The forms that are not defined here call these.
#include "use_mimalloc.h"

#include <malloc.h>
#include <mimalloc.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

#include "common/process/allocation_failure.h"
#include "common/process/object_cache.h"

namespace {

/// Larger objects come from glibc's malloc.
constinit std::atomic<size_t> max_mimalloc_bytes = SIZE_MAX;

size_t get_max_mimalloc_bytes() { return max_mimalloc_bytes.load(std::memory_order_relaxed); }

constexpr int64_t kMaxUnreportedBytes = 256 << 10;
constinit std::atomic<int64_t> heap_bytes = 0;
/// What this thread has yet to add to heap_bytes.
constinit thread_local int64_t unreported_bytes = 0;

void count_bytes(int64_t difference) {
  unreported_bytes += difference;
  if (std::abs(unreported_bytes) > kMaxUnreportedBytes) [[unlikely]] {
    heap_bytes.fetch_add(std::exchange(unreported_bytes, 0), std::memory_order_relaxed);
  }
}

void* count_mimalloc_object(void* object) {
  count_bytes(static_cast<int64_t>(mi_usable_size(object)));
  return object;
}

/// Its objects count as allocated.
constinit thread_local nyala::ObjectCache object_cache;
constinit thread_local bool has_cache_closer = false;

bool is_mimalloc_object(const void* object) {
  return get_max_mimalloc_bytes() == SIZE_MAX || mi_is_in_heap_region(object);
}

void free_malloc_object(void* object) {
  count_bytes(-static_cast<int64_t>(malloc_usable_size(object)));
  free(object);
}

/// A destructor of object_cache itself would add a check to each of its uses.
[[gnu::noinline]] void register_cache_closer() {
  struct CacheCloser {
    ~CacheCloser() {
      object_cache.close_cache([](void* object) {
        if (!is_mimalloc_object(object)) return free_malloc_object(object);
        count_bytes(-static_cast<int64_t>(mi_usable_size(object)));
        mi_free(object);
      });
    }
  };
  has_cache_closer = true;
  thread_local const CacheCloser closer;
}

void free_mimalloc_object(void* object) {
  const size_t size = mi_usable_size(object);
  if (!object_cache.try_add_object(object, size)) {
    count_bytes(-static_cast<int64_t>(size));
    mi_free(object);
  } else if (!has_cache_closer) [[unlikely]] {
    register_cache_closer();
  }
}

void* allocate_object(size_t size) {
  if (void* const object = object_cache.take_object(size)) return object;
  size = nyala::ObjectCache::round_size(size);
  if (size <= get_max_mimalloc_bytes()) {
    return count_mimalloc_object(nyala::repeat_allocation([size] { return mi_malloc(size); }));
  }
  void* const object = nyala::repeat_allocation([size] { return malloc(size); });
  count_bytes(static_cast<int64_t>(malloc_usable_size(object)));
  return object;
}

void free_object(void* object) {
  if (is_mimalloc_object(object)) return free_mimalloc_object(object);
  // The cache spares the heap's lock. glibc adds 8 bytes to a multiple of 16.
  if (!object_cache.try_add_object(object, malloc_usable_size(object) / 16 * 16)) {
    free_malloc_object(object);
  } else if (!has_cache_closer) [[unlikely]] {
    register_cache_closer();
  }
}

}  // namespace

void nyala::use_one_malloc_arena() { mallopt(M_ARENA_MAX, 1); }

void nyala::share_large_object_heap(size_t min_bytes) {
  // glibc would raise these to 32 and 64 MiB, and then keep the largest buffers after their use.
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  mallopt(M_TRIM_THRESHOLD, 4 << 20);
  max_mimalloc_bytes = min_bytes;
}

size_t nyala::read_heap_bytes() {
  return static_cast<size_t>(std::max<int64_t>(heap_bytes.load(std::memory_order_relaxed), 0));
}

void nyala::release_free_memory() {
  mi_collect(/*force=*/true);
  if (max_mimalloc_bytes != SIZE_MAX) malloc_trim(0);
}

void* operator new(size_t size) { return allocate_object(size); }
void* operator new[](size_t size) { return allocate_object(size); }
void operator delete(void* object) noexcept { free_object(object); }
void operator delete[](void* object) noexcept { free_object(object); }
void operator delete(void* object, size_t) noexcept { free_object(object); }
void operator delete[](void* object, size_t) noexcept { free_object(object); }

void* operator new(size_t size, std::align_val_t alignment) {
  return count_mimalloc_object(nyala::repeat_allocation(
      [=] { return mi_malloc_aligned(size, static_cast<size_t>(alignment)); }));
}
void operator delete(void* object, std::align_val_t) noexcept { free_object(object); }
void operator delete(void* object, size_t, std::align_val_t) noexcept { free_object(object); }
