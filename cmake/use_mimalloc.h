// The controls of the allocator that executables get with NYALA_MIMALLOC.
#pragma once

namespace nyala {

/// From now on, allocates large objects from one heap that all threads share. mimalloc keeps partly
/// used memory per thread and size class, about 30 MB in a tablet server. It is off by default
/// because threads then contend for that heap: call it, before starting a thread, only under a
/// small memory limit. See journal/memory-limit.md.
void share_large_object_heap();

/// Returns free memory to the operating system, which mimalloc's delayed purge may never do.
void release_free_memory();

}  // namespace nyala
