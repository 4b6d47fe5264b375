# Concurrent writes of the largest rows exceed the least memory limit

**Found by.** A search for further ways past the limit.

**How it showed.** Eight writers of rows of 30 MB take servers with a limit of 256 MiB to 258 to 318 MiB, with three
replicas. Rows of 15 MB stay within it, and so does the restart after a kill.

**Cause.** A row is one log entry, which is never split. A leader holds the request, the entry, the WAL's batch and one
frame per follower, and then the page and two copies of the previous values. It also follows the other leaders, whose
entries it cannot refuse.

**Fix.** **Open.** [Fewer copies and earlier eviction](../fixed/memory/unaccounted-objects-exceed-memory-limit.md) lowered the peak from
425 MiB. A leader now also sends an entry above 1 MiB to all followers from one copy, and a socket copies only the 256 KiB that it writes next.
The highest peak of any server, in MiB:

| Servers, writers, writes of each | Before, one run | After, two runs |
|---|---|---|
| 3, 8, 2 | 329 | 304, 294 |
| 3, 8, 4 | 406 | 299, 285 |
| 6, 16, 2 | 385 | 300, 329 |

A trace of the allocations above 2 MB found up to ten copies of a row at the remaining peaks:

| Holder | Copies |
|---|---|
| One apply or flush: the entry, the old page, the new page, the undo record and its builder | 4 to 6 |
| Entries from other leaders | 1 or 2 |
| Batches of the WAL | 1 or 2 |
| Requests of clients, received or throttled | Up to 2 |

The copies of the WAL and the undo builder could go, but that changes how rows reach the disk, and still gives no bound: each further leader can send an
entry at any time. A bound needs followers that grant memory to a leader before it sends. Neither was built.

**Tests.** `tests/known_bugs/test_largest_rows_exceed_memory_limit.py`. `test_followers_share_*` in `tests/process/cluster/test_concurrent_write_memory.py`
has one row with five replicas, whose leader peaks at 117 MiB instead of 245.
