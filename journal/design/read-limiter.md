# Scans that share a saturated disk

**Problem.** In [`cold`](cold-at-full-size.md), `status_board` had a median of 0.1 s and a p99 of 1.6 to 2.0 s, and writes a p99 of 155 ms. The targets are 1 s and 50 ms.

| Cause | Evidence | Change |
|---|---|---|
| The device serves requests in order of arrival, and 32 threads each queued up to 2 MiB | By calculation 25 ms, which a write waits four times: for the WAL, its flush, a page list and a key page | At most 8 MiB of large batches run per device. The others wait in order of their reads' due times |
| A scan got further workers only on idle threads, and within half of the memory for reads. One heavy scan took both | Scans whose elapsed time equalled their CPU time of 0.8 to 1.3 s, with 70 to 100 MB reserved and 80 MB free | In the long-scan pool, it also counts the threads of much later reads. Its first four workers may use 7/8 of that memory |
| A view read up to 512 absent pages one at a time before it gave up, under the mutex of its feed | By reading the code | 32, on a server whose data exceeds its cache |
| Each decoded page took the lock of the shared heap twice | 23% of the context switches | The threads' object caches hold those objects too |

| Rejected | Why |
|---|---|
| `ioprio_set` | It orders only the requests that the kernel still holds, and needs a scheduler that NVMe devices lack by default |
| Fewer threads for scans | Cached scans need them |
| Admitting one rowset in 128 to the cache, instead of one in 16 | One run loaded 14,000 page lists a second instead of 3,400, although it also read 2.7 times the bytes |

## Results

    nyala bench --json --profile cold --dir D --phase run --duration 40 --quiet-duration 3 --checked-answers 1 --no-table-check
    tablet_stores --benchmark_filter=read_cold

Three alternating pairs ran on an idle machine with 32 AMD EPYC cores, with right answers. The host was contended in the third run of 68e937b8, and less so in those of 6498aa19.
The later commit also has the [cache of key locations](key-location-cache.md). No change was measured alone.

Each run restarted a copy of one loaded cluster and first waited 8 s for the gateway's sample. Only one flushed. **That is easier than the whole benchmark**, which follows its load at once and was not repeated:
the old version's p99 is about a third of what it was there.

| | 68e937b8 | 6498aa19 | Target |
|---|---|---|---|
| `status_board` p99, ms | 485, 536, 1,025 | 344, 169, 226 | 1,000 |
| Acknowledgement p99, ms | 77, 77, 156 | 57, 48, 83 | 50: **missed** |
| `all_time` p50, ms | 525, 468, 764 | 621, 479, 624 | |
| `track` p99, ms | 1,545, 722, 1,192 | 488, 59, 1,026 | |
| All queries, p99, ms | 1,001, 920, 2,004 | 981, 851, 1,089 | |
| Reads per operation | 2.8, 2.6, 2.5 | 2.4, 2.4, 2.4 | |
| One thread's cold scan, of its decoding limit | 45%, 51%, 59% | 50%, 48%, 45% | 70%: **missed** |
| Cold point read: CPU, µs | 503, 531, 572 | 514, 645, 479 | 200: **missed** |

No change aimed at the last two, whose [causes remain](direct-reads.md#what-remains). Write amplification was neither changed nor measured over 30 minutes, and `dense` was not run.

## Next

- The limit of 8 MiB was not tuned. Flushes, merges and single reads bypass it.
- Builds of views took 24% of one local profile. Scattered writes probably drop each of them at its first use.
- A worker reserves memory for the strings of all columns of a block, about 1.7 MB here, even if it reads only codes.
- The gateway's sample still reads most of the table.
