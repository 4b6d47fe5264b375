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
