# Write amplification of scattered updates

**Problem.** The `cold` profile wrote [14 to 29 bytes](cold-reads.md) to files per byte of its updates in 40 s, and 8.3 in 300 s. The target is below 4 for 30 minutes.

All runs are `nyala bench --profile cold --memory-limit 256MiB --rows 30000000 --active-rows 3000000 --tablets 4 --query-rate 2`, with four threads and checked answers.
Memory triggers the flushes, so 360 s at 12,500 rows/s stand for 30 minutes at 2,500. Each version ran once, on a machine with 32 cores and a load of 10 to 150 from other work.
At the higher rate the server fell behind whenever that load was high, so only the byte counts of those runs mean much.

## Where the bytes went

A temporary counter per caller of `append_extent` gave these figures, in MB for one flush of each tablet, or about 16 MB of updates.

| Copied pages | Page lists | Undo | Deltas | Bases |
|---|---|---|---|---|
| 3 to 60, and 270 in the minute after the load | 15 | 9 | 8, and growing | 3 |

The earlier guess, the load's small files, explained at most the first minute. The lasting cause was that a flush copied surviving pages into its own file. The next flush
made the page lists, deltas and undo beside them obsolete, so they were copied again, together with the next survivors.

## What each step gains

| Version | 360 s; the worst 40 s |
|---|---|
| A second file for copied pages, more small files in a large store, and LZ4 for page lists (1.9 to 1.4 KB each) | 7.6; 22.5 |
| Appended pages and rewritten bases go there too. A file that is over a third referenced stays, unless the store exceeds its space bound | 6.7; 12.4 |
| Fewer flushes | **3.1**; 5.6 |

The first version stayed near 3 for a while, so a short run would have passed. Then the deltas of all blocks reached the cost of a base together, and the new bases
left the load's files less than two thirds referenced. The second version copied almost nothing, but flushed ever more often. A flush of scattered writes costs nearly the same however few it has, and three things multiplied them:

- While one flush ran, the pressure stayed at the threshold and started more. Up to 0.1 of the pressure now does not count while it is being flushed.
- A flush was due to remove one file that a scan had held, or to free 32 MiB, which its predecessor had just made obsolete.
- Cached pages that were updated in place took 14 MB of the 30 MB of buffers, and pinned directories 9 MB. Both now share one limit, beyond which writes are deferred.

These three were not measured separately. The price is space: files may stay partly obsolete up to the same bound of 1.5 as before, but now approach it more closely.

## 27 minutes at 2,500 rows/s

| Minutes | 0 to 3 | 6 to 9 | 12 to 15 | 15 to 18 | 18 to 21 | 24 to 27 |
|---|---|---|---|---|---|---|
| Write amplification (2.6 in all) | 2.5 | 2.0 | 2.4 | 2.7 | 2.8 | 3.2 |
| `status_board`: mean of the medians of 10 s, in ms | 58 | 84 | 503 | 3,550 | 86 | 52 |
| Acknowledgements: the same | 12 | 14 | 417 | 2,983 | 14 | 10 |
| Files, in MB | 2,239 | 2,260 | 2,292 | 2,306 | 2,320 | 2,348 |

The unflushed writes stayed near 8 MB, and no merge was due. The stall in the middle, which made the run's p99 about 20 s, came at a machine load of 150 and was not traced.
Amplification and disk use still rose at the end, with the deltas. Inserts explain only about 13 MB of that growth.

## Not built

| Design | Why not |
|---|---|
| A longer flush interval after an expensive flush | Memory ends the interval first, and replay after a restart would take four times as long |
| A second delta per page | By calculation it saves 40% of the deltas and bases, and costs every cold read a request |
| Saving the deferred writes as they are, and folding them in later | It would approach 1, but every cold scan would decode row records |

## Next

- Deltas grow to 40% of the bytes. A delta has every row that was written since its base, in any column. The previous delta's rows and the changed ones would suffice.
- Blocks that were loaded together rewrite their bases together, after about 25 minutes. A random factor on that threshold would spread them. No run went beyond that wave.
- A page list is rewritten whole, although a quarter of its entries change.
- With about one write per block and flush, as at 1 TB, page lists and deltas would cost some 20 times the write. Only saved deferred writes avoid that.

## Cleanups that never ended

Seed 12 of `StoreAggregationTest` at 86c60e91 flushed an idle store of 183 KB forever. Each flush was due for 6 KB of unreferenced bytes and left
another 6 KB, apparently because it rewrote metadata that lay in another file. Later commits hid that seed. A higher threshold would only move the
cycle to stores with more metadata, so a store now ignores an amount that a flush without new data has failed to free. With that change alone, the seed ends after 7 flushes.
