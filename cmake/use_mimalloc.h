// The controls of the allocator that executables get with NYALA_MIMALLOC.
#pragma once

#include <cstddef>

namespace nyala {

/// Makes all threads share one heap of glibc's malloc. Call it before starting a thread.
void use_one_malloc_arena();

/// From now on, allocates the objects above `min_bytes` from that heap. mimalloc keeps partly used
/// memory per thread and size class: 30 MB for small objects in a tablet server, and hundreds for
/// large ones. It is off by default because threads then contend for that heap and take more page
/// faults: call it when memory is short. See journal/design/memory-limit.md. Thread-safe.
void share_large_object_heap(size_t min_bytes);

/// Returns the total size of the objects from operator new, within 256 KiB per thread. Thread-safe.
size_t read_heap_bytes();

/// Returns free memory to the operating system, which mimalloc's delayed purge may never do.
void release_free_memory();

}  // namespace nyala
