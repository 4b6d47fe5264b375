# Objects without an account exceeded the memory limit

**Found by.** A search for further ways past the limit, after each independent check had found new consumers.

**How it showed.** Peak resident MiB under a limit of 256 MiB, in single runs on a busy machine:

| Workload | Before | After |
|---|---|---|
| 8 writers store 1 MB in random existing rows of 16 tablets | 555 | 195 |
| 8 writers overwrite rows of 15 MB, with 3 replicas | 378 | 226 |
| 4 writers insert rows of 1,000 random integers, into 16 tablets before and 8 after | 513 | 227 |
| 24 different statements prepend to a value of 10 MB | 579 | 142 |
| 8 writers overwrite rows of 30 MB, with 3 replicas | 425 | [318](../../open/largest-rows-exceed-memory-limit.md) |

**Causes.**

- Each thread decoded, changed or encoded a large block at the same time, outside every account. The feedback from the
  resident size came later, and could only shrink shares that were already small.
- Each thread cached 16 write plans, each with its compiled program and the last strings that it had computed.
- Large strings were copied whenever a buffer grew, and the WAL's aligned buffer kept its largest size.
- glibc raised its threshold for mapping objects to 32 MiB, and then kept them after their release.
- Nothing refused work when metadata, or anything else that cannot be released, filled the memory.

**Fix.** The replaced `operator new` counts the heap, which shows unlisted consumers at once and without the
allocator's free memory.

- Before storage decodes or encodes a page, it evicts to keep the heap within its share. If that fails, writes, flushes
  and merges continue one at a time. Each running apply reserves the size of its tablet's largest block.
- The shares of the cache and the buffers leave room for the last 3 seconds' peak of unaccounted objects and entries in transit.
- While too much is pinned, leaders refuse writes other than deletions.
- The caches of plans are bounded in bytes, and the copies above are gone.

**Rejected.** Refusing by the resident size: under a large limit the allocator never returns some free memory, so the
refusal could last forever.

**A failure of the first version.** The refusal preceded the bound on cached plans. The independent check of this fix
filled those caches, which only writes evict, and so made a server refuse all writes until its restart. Any other
consumer that never shrinks would have that effect too.

**Cost.** Each allocation and release looks up the object's size; the time was not measured. Under a limit below 1 GiB, or
after a shortage, objects from 1 MiB up take page faults each time. A server whose metadata passes half of its limit takes no
further rows, where it used to exceed the limit. A follower cannot refuse, so one that has a lower limit or more
replicas than its leaders can still exceed it.

**Tests.** `tests/process/cluster/test_concurrent_write_memory.py`, `tests/process/cluster/test_pinned_memory.py`, and
`test_different_statements_*` in `tests/sql/write/test_growing_rows_memory.py`.
