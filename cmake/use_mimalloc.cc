// Replaces operator new and delete in the executable that links this file. The packaged mimalloc
// library does not override them by itself. The forms that are not defined here call these.
#include "use_mimalloc.h"

#include <malloc.h>
#include <mimalloc.h>

#include <atomic>
#include <cstdint>
#include <new>

#include "common/allocation_failure.h"

namespace {

/// Larger objects come from glibc's malloc.
constinit std::atomic<size_t> max_mimalloc_bytes = SIZE_MAX;

size_t get_max_mimalloc_bytes() { return max_mimalloc_bytes.load(std::memory_order_relaxed); }

void* allocate_object(size_t size) {
  return nyala::repeat_allocation(
      [size] { return size <= get_max_mimalloc_bytes() ? mi_malloc(size) : malloc(size); });
}

void free_object(void* object) {
  if (get_max_mimalloc_bytes() == SIZE_MAX || mi_is_in_heap_region(object)) return mi_free(object);
  free(object);
}

}  // namespace

void nyala::use_one_malloc_arena() { mallopt(M_ARENA_MAX, 1); }

void nyala::share_large_object_heap(size_t min_bytes) { max_mimalloc_bytes = min_bytes; }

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
  return nyala::repeat_allocation(
      [=] { return mi_malloc_aligned(size, static_cast<size_t>(alignment)); });
}
void operator delete(void* object, std::align_val_t) noexcept { mi_free(object); }
void operator delete(void* object, size_t, std::align_val_t) noexcept { mi_free(object); }
