# Lookups in encoded pages

**Problem.** With data at 20 to 30 times the cache, a scattered guarded upsert took 30 µs of CPU and an insert of a random text key 14 µs. Each miss decoded
and cached the key page, the guard page and the Bloom filter of a block, about 20 KB for one row. Those displaced the page lists and filters that the next
lookups needed: 0.46 page lists were loaded per write, and 1.2 files read per insert.

All figures are CPU time of one thread in `tablet_stores`, with the files in the kernel's cache unless stated. The virtual machine had 32 cores and a load of
40 to 145. The old version's upsert took 23 µs in [cold-reads.md](cold-reads.md), so that load probably adds a third. The upserts of both versions ran side by
side, and the rest at different times. Ranges are of two or three runs.

## Results

| µs | Before | After | Target |
|---|---|---|---|
| `write_uncached/scattered`: apply; flush | 22.0; 8.1 | 10.9 to 11.7; 7.5 to 7.7 | 10 together |
| `insert_uncached/uuid`: insert; flushes and merges | 7.7; 2.4 | 2.0; 2.3 | 6 |
| `insert_uncached/text`: the same | 13.8; 4.4 | 3.7; 4.3 | 6 |
| `read_cold`: one row of 40 columns, from the disk | 990 to 1,040 | 860 | 200 |
| The same from the kernel's cache | 455 | 321 | |

The write amplification of the upserts went from 3.3 to 3.2. One run of the cold read took 2,450 µs, which its profile did not explain. The guess is that
the thread's clock included the disk interrupts of other processes.

## What each change gains

| Change | Gain |
|---|---|
| A lookup in a full cache searches the encoded key pages, and a write decodes only its guard. No Bloom filter is read while lookups find their keys | Apply 24.7 to 11.9 µs, both under `perf` |
| Such a lookup gives the block's slots the highest usage count | 0.26 to 0.13 page lists per write. No visible gain in time |
| A flush finds the written rows once per block without branches, and copies a delta's elements without a new frame | Flush 8.1 to 7.6 µs |
| A rowset's count of excess probes no longer decays, its index build caches no key page, and sorted strings are searched by bisection | Most of the gain of the inserts, not measured apart. With larger rowsets, the first change alone gave 17.9 to 14.0 µs for UUIDs and 44 to 23 for text |
| Prefetching the words of Bloom filters and the entries of page lists | Apply 11.7 to 10.9 µs, and UUID inserts 2.2 to 2.0, in one pair of runs |
| Deferred writes add only their changed cells to a delta | Write amplification 3.5 to 3.2, for 0.16 more reads per write. No gain in time |
| Strings are compressed in parts of 16 KiB | Not measured apart. The files' size changed by less than 1% |
| Checksums use AVX2 | 13% to 7% of the samples of a point read |

The decay was the surprise. In a thrashing cache the eviction halved the count faster than the lookups raised it, so an unordered rowset never got its
index, and each insert probed all of its 69 blocks.

A review found that the first version read a single row at the wrong position if a key range began inside the block. `SecondaryIndexTest` covers that now.

## What remains

- An upsert makes 2 reads and searches 6 KB of differences, so this design cannot go below about 4 µs before the flush. No function has more than 6% of the profile.
- A flush decodes each page that has a deferred write (26% of its time), and encodes its whole delta again (about 30%). Merging the new cells into the
  old delta would avoid the first.
- A cold point read makes 40 requests, which alone take 400 µs of system time here, and reads and verifies 230 KB. 200 µs needs a layout in which the pages of a block are
  adjacent, and checksums of parts of pages. Scans would lose what [cold-reads.md](cold-reads.md) gained, so it would have to be chosen per table.
- While a merge pins most of a very small cache, each allocation sweeps all of it nine times in vain. That is a quarter of the merges in `insert_uncached`.
