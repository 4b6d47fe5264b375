# The cold profile at its real size

**Problem.** With 180 million rows, 11 GB and a limit of 1 GiB, queries [waited for 51 s](../results/speed-of-0.5.0.md) while 3.4 cores scanned. Runs with a sixth
of the rows and a fifth of the rates had a p99 of 2 s, because they needed a thirtieth of the disk.

The disk serves one request at a time, in about 14 µs plus 0.3 to 0.5 µs per KB. It was 98% busy with 60,000 to 67,000 requests a second, while the scans made a fifth of the necessary progress.
The queries cover 390 million rows and about 1.3 GB a second, so there is time for only some 25,000 requests.

The counts below are from single runs on a shared machine with a load of 30 to 120, where latencies mean little.

## Causes

| Cause | Evidence | Change | After |
|---|---|---|---|
| The allocator had most of the memory | 998 MB resident, and cache and buffers at their floor of 266 MB. 104 threads owned over 400 MB of partly used pages | 16 threads per pool. Once over the target: a shared heap above 8 KiB, and purges of 64 KiB | 670 MB accounted |
| Each flush of the tail wrote 11 blocks | 47 to 64 KB per request of a scan, while a part of the rowsets was still like that | A completed rowset is copied column by column, and a large scan's task is a rowset | 95 to 120 KB |
| Page lists were evicted with the slots | 21,000 to 32,000 loads/s | They stay, in 2 KB instead of 5 | 2,300 to 12,000, for more scanned rows |
| A guard was read for every write | 1.3 cells per write | The page's maximum decides a version that exceeds it | 0.7. In `write_uncached`, 0.69 reads per write instead of 1.79, with the next change |
| Deletion flags of 30 bytes lay in any file | By calculation, a third of the blocks after 30 minutes | Tiny pages are in the page list | No read |
| Bases were rewritten block by block | By reading the code | One decision per column and rowset, at a random threshold | One request for bases, one for deltas |
| A top-N query read ahead in every column that one row had needed | By calculation, 53 KB per block | Sparse columns are read singly until a batch is cheaper | Not measured alone |
| A row stream read and cached every key page to choose its intervals | 1,800 to 2,900 reads/s | The blocks' key bounds choose them | No read |
| Corrections of cached aggregates read pages one at a time | By reading the code | Views, which replaced them, count absent pages as cost | |

A cache whose pins exceed its limit was swept nine times per miss. Skipping those sweeps took the maintenance of `insert_uncached` from 2.6 to 1.8 µs per UUID, and from 5.0 to 3.5 per text key.

The copy writes each inserted byte once more, but only on a server whose data exceeds its cache. Its cost for a bulk load was not isolated.

## Wrong guesses

- **Copying only while the cache is full** skipped many rowsets, because the limit varies during a load. **Copying only clustered rowsets** skipped many too, because a parallel load overlaps more than four blocks.
- **Returning memory in smaller units** alone gave 460 MB with 104 threads, and a shared heap above 10 KiB no more. With 60 threads, a threshold of 32 KiB gave 580 MB at first and 430 after three minutes:
  a few cached pages of 16 KiB keep each of the allocator's pages of 512 KiB resident.
- **Rewriting the columns that scans read**, as LevelDB does after seeks, was rejected by calculation. It would write 1 GB in a minute with 56 MB of updates.

## On an idle machine

    nyala bench --json --duration 60 --quiet-duration 3 --checked-answers 2 --profile cold --no-table-check

92bbc34f has these changes and [direct reads](direct-reads.md). It ran twice on 32 AMD EPYC cores, with right answers. The old version was not run again. Latencies are p50/p99 in ms.

| | a2c64deb | 92bbc34f | Again | Target |
|---|---|---|---|---|
| `status_board` | 16,041/50,926 | 90/1,560 | 117/2,034 | p99 1,000 |
| `all_time` | | 759/3,945 | 827/5,814 | |
| All queries | 17,625/50,970 | 142/2,643 | 171/3,368 | |
| Write batch | 19/331 | 11/162 | 14/151 | p99 50 |
| Write amplification | 4.7 | 1.2 | 1.3 | Below 4 |
| Reads; KB from the disk per operation | | 2.8; 122 | 2.8; 124 | |

The backlog is gone, but **both latency targets are missed**. A minute ends before most flushes, so it understates the amplification. The loads ran at 741,000 rows/s.

`dense` ran for 15 s in three alternating pairs. The later commit also has views, which probably explain its gain.

| | fdebf22f | 92bbc34f |
|---|---|---|
| Load, million rows/s | 2.07, 2.17, 2.16 | 2.37, 2.16, 2.12 |
| Write batch | 3.6/9.7, 4.1/9.5, 4.7/10.6 | 3.3/8.2, 3.9/8.9, 4.0/9.8 |
| `status_board` | 5.9/11.1, 6.6/11.8, 7.1/15.1 | 4.5/8.4, 5.3/13.0, 5.3/12.4 |
| `customer_open`, which has no view | 4.9/10.5, 5.2/9.0, 5.4/11.3 | 4.6/12.3, 5.2/10.5, 5.5/11.4 |

`wide` was not run, although its servers now have fewer threads.

## 20 minutes

This run had the full size and write rate, but one query a second, on the shared machine. Its load rose from 45 to over 100 after eight minutes. The p99 was 5.6 s for `status_board` and 4.1 s for writes. Those stalls were not traced.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 |
|---|---|---|---|---|
| Write amplification (2.4 in all) | 1.6 | 2.3 | 2.7 | 2.8 |
| Reads per operation | 1.45 | 1.73 | 1.75 | 1.85 |
| `status_board`: median of the medians of 10 s, in ms | 124 | 228 | 204 | 204 |
| Acknowledgements: the same | 9 | 17 | 15 | 13 |
| Unflushed writes at the end, in MB | 43 | 41 | 45 | 44 |
| Files at the end, in MB (11,419 at first) | 11,795 | 11,948 | 12,082 | 12,194 |

No backlog grows. The files still did, toward their bound of 1.5 times the data, so this does not show a steady state.

## Next

[Later changes](read-limiter.md) bound the bytes in flight and cache the locations of keys.

At 35,000 requests and 1.5 GB a second, the disk is still nearly saturated by calculation, so each `all_time` delays the others.

- Writes make about 15,000 of those requests. A cache of the locations of recently written keys would spare a third, by estimate.
- Only 480 to 590 MB of the limit are accounted in a long run, and the cache gets about half of that. A cache with its own slabs would hold the columns of `status_board` and all page lists.
- The reads of writes and the WAL wait behind up to 32 batches of scans. Nothing bounds the bytes in flight.
- A gateway's sample for statistics takes a row of every second block, which reads about 7 GB here. Whole blocks would do.
- A scattered upsert from the kernel's cache takes 9.9 µs and 4.6 in its flush, against 9.6 and 4.6 before and a target of 10 together. [The flush could merge deltas](encoded-lookups.md#what-remains).
