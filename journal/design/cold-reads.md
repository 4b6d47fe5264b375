# Reads of data that is not in memory

**Problem.** A flush wrote block by block, and every miss was one synchronous read of one page, 2.6 KB on average. Every miss also evicted under one mutex,
and one scan of a large table replaced the whole cache.

All figures are from a virtual machine with 32 cores and a load of 60 to 130 from other work, one run each unless a range is given. CPU times varied by up to
half between runs, so only large ratios and the counts of reads mean much. The old and new versions were not timed alternately.

## How to read a batch

`bench/experiments/read_methods.cc`, in µs of wall time and of CPU time per batch:

| Method | 44 × 8 KiB | 4 × 128 KiB |
|---|---|---|
| `pread`, one after another | 4,264; 1,856 | 950; 439 |
| `POSIX_FADV_WILLNEED` for all, then `pread` | 706; 408 | 579; 316 |
| **`RWF_NOWAIT` for all, then `pread` for the misses** | 649; 400 | 526; 300 |
| `O_DIRECT` with `io_submit` | 609; 202 | 278; 109 |

Direct reads take half to a third of the CPU. They lost because the kernel's cache holds encoded pages in the memory that the server leaves, and a hit there costs
one call. They would win on a server whose limit is nearly all of its memory. io_uring was not measured.

## What each change gains

`read_cold` in `bench/micro/tablet_stores.cc` has 465 MB, a cache of 16 MiB and one thread. The old version also had its 11 MB of metadata for free.

| | Before | Column-wise groups and batched reads | Vector unpacking and single cells |
|---|---|---|---|
| Cold scan: reads per million rows | 799 | 107 | 107 |
| Cold scan: CPU; wall time per row, ns | 51; 103 | 16 to 19; 21 to 25 | 8.5 to 13; 16 to 22 |
| The same scan from the kernel's cache: CPU, ns | 5.1 | 5.2 to 8.1 | 3.7 to 5.4 |
| Cold read of one row with 40 columns: CPU, µs | 704 | 1,370 to 1,710 | 850 to 1,030 |

Batching the lookups of a write took a cold upsert from 564 to 95 µs of wall time, and from 101 to 73 µs of CPU.

**Point reads lost.** A row's pages were adjacent, so the kernel's read-ahead fetched them with few requests. Now they take 40, or 400 µs of system time here.
Much of the rest is zstd, for two pages of unique strings. The target of 200 µs needs strings that can be sought and fewer requests, as a second layout by rows would give.

**Scattered writes with tiny buffers lost too.** `write_uncached/scattered` went from 15 to 23 µs per write, from 4.9 to 9.1 µs in flushes, and from a write amplification of
2.0 to 3.9, before the vector unpacking. Its 16 MiB of cache and 16 MiB of buffers now hold the metadata as well. A server counted that against its limit before too.

`write_and_scan/dense_newest`, in memory, took 639 ns per write before and 539 after, and 1.9 and 1.7 ns per scanned row.

The `cold` profile with `--memory-limit 256MiB --rows 30000000 --active-rows 3000000 --tablets 4 --write-rate 2500 --query-rate 2 --duration 40` and four threads,
with checked answers, without the batched lookups:

| | Before | After, two runs |
|---|---|---|
| `status_board` p50, p99 in ms | 1,559, 29,005 | 98, 2,005; 98, 1,752 |
| Acknowledgement p50, p99 in ms | 436, 5,791 | 20, 123; 22, 230 |
| Reads per operation | 7.1 | 3.1; 3.5 |
| Write amplification | 24 | 14; 29 |

## The cache

CLOCK stays. What a scan loads enters a full cache for one in 16 groups of blocks, so the hand moves 16 times more slowly, and a repeated scan still gets in.
A list of recently evicted pages would admit more precisely, but costs memory per stored page. Sharding the eviction was not built: most misses no longer evict,
and a thread that finds another one evicting continues.

## Next

- The write amplification above has [its own entry](write-amplification.md).
- A flush decodes each page that has a deferred write. It could read the old cells with `decode_cell` and merge the deltas. A write could read its guard that way too.
- A page list takes 1.5 KB per changed block and flush, of which two 9-byte timestamps per page are half.
- A scan waits for each batch. It could start the next one before it decodes.
- A merge replays changes into the pages of its outputs, which stay dirty until it ends. Commit 0a4fe22 deferred them.
