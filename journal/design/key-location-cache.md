# Cheaper lookups of scattered writes

**Problem.** A scattered upsert took [14.5 µs with its flush](cold-at-full-size.md#next), against a target of 10. Locating rows was 57% of that: 21% restored evicted slots, 14% searched key pages and 7% read them.
In `cold`, those reads are about 15,000 of the disk's 35,000 requests a second.

The figures are from `tablet_stores --benchmark_filter=write_uncached/scattered`, in µs of CPU time. The versions of each group ran once, side by side, at a machine load of 65 to 135. The flush does the same work
in all, so its column shows the noise. The reads are exact.

| Version | Apply | Flush | Reads per write |
|---|---|---|---|
| Before | 8.2 | 4.4 | 0.69 |
| Page lists decode varints a word at a time | 8.2 | 4.5 | 0.69 |
| A search keeps the slots of a block with 8 deferred writes for longer | 7.4 | 4.4 | 0.73 |

| Version | Apply | Flush | Reads per write |
|---|---|---|---|
| The last one again | 6.8 | 4.0 | 0.73 |
| A search skips chunks of differences by their sum. Batches stop calling `cachestat` while all is cached. Locations are stored, but not used | 7.5 | 4.3 | 0.75 |
| Locations are used | 6.5 | 4.5 | 0.57 |

So it takes 11.0 µs instead of 12.6, and **the target is missed**. The skipped chunks and calls were 3% and 5% of the profile, which these runs cannot resolve. The varints gained nothing, and were removed.

## The cache of locations

| Option | Why not |
|---|---|
| Keys in the log of deferred writes | By estimate 15% more flushes, and each flush forgets them |
| Hashes instead of keys | A collision would write another row |
| A table per store | It would need a share of the cache per tablet, by its write rate |
| **One table of whole keys, with the identity of their block** | Keys above 20 bytes are not cached |

It spared a third of the searches. Nothing invalidates an entry: a merge or a reload creates blocks with new IDs.

## What remains

No function has 4% of the profile by itself. Restoring slots takes 15%, and the flush's decoding and encoding of pages 13% and 12%. A flush that merged the new cells into the old delta would still have to read the previous values for its undo.
