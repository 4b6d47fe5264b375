# Deferred writes, for data larger than memory

## Problem

An update read every page that it changes and pinned them until the next flush, about 110 KB per block. With 16 MiB
each of cache and buffers for 465 MB of data, a scattered update cost 540 µs against 2 µs in memory. The buffers held
only 150 blocks, so nearly every update loaded a dozen pages and had them flushed on its own.

The hot, resident case is the main benchmark and had to keep its code path.

## Options

A memory limit of a tenth of the data leaves about 23 KB per block, whatever the size of the table. So a flush finds
about 50 buffered updates per block, and the estimates below use that. Only the last option was built.

| Option | Reads per update | Estimated bytes flushed per update | Why not |
|---|---|---|---|
| Read the old cells from the encoded pages, and buffer them sparsely | Key and 9 pages | As the chosen one | Five times the reads of the others |
| Blind latest-value delta files, whose undo says "the value in the base" | Key and guard | As the chosen one | A base rewrite must then rewrite all retained undo, and the file format changes |
| Save the buffered updates as a REDO extent per block, and fold it at 400 records | Key, guard and that extent | 430 | No less writing, and every page load parses the extent |
| **Buffer the new cells in memory, and resolve them in the flush** | Key and guard | 430 | |

The chosen design still reads the changed pages, but once per flush and block instead of once per update. The flush
then knows the old values, so undo stays self-contained and no format changed. It works on private copies, one block
at a time: resolving into the shared pages would have pinned a whole tablet's changed pages until the flush ended.

## Results

`write_uncached` in `bench/micro/tablet_stores.cc`, scattered updates, CPU time per write:

| | Apply | Flush | Page loads | Bytes flushed per byte of log |
|---|---|---|---|---|
| Before (one run of 50,000 writes) | 180 µs | 360 µs | Not counted | Not counted |
| After (three runs of 2 million) | 19.9 to 20.4 µs | 5.7 to 5.9 µs | 0.92 | 2.0 |

The write amplification is a third of the estimate, probably because this run has more updates per block and flush,
and a Zipf workload overwrites the same cells. Three servers with 5 million rows and a limit of 128 MiB each
sustained 62,500 scattered writes a second with a file write amplification of 3.5 to 3.8.

Key lookups changed together with this, and were not measured apart. Building a block's index takes about as long as
32 searches of its key page, and a full cache usually evicted the index before that.

In the resident case, one paired run gave 911 ns per write before and 953 after, which is within the noise.

## Traps

- **A lukewarm block never became clean.** It gets a write during nearly every flush, so its pages would stay dirty
  forever. A block may therefore start deferring while its pages are still dirty, with its first write after a flush
  has begun. That also keeps its undo strictly older than its deferred writes.
- **Undo appears in the past.** Resolving adds records with old timestamps. A reader that has read the undo up to the
  log time would miss them, so it counts as complete only up to the first deferred write.
- **A dropped column.** An open snapshot or a running flush may still read it, so deferred writes are resolved under
  the layout that they were made with.

## What remains

Most of the 20 µs is reading and decoding whole key and guard pages for one cell. Unpacking is scalar and was 7 to 11%
of a server's CPU time; SIMD, or reading one element of the encoded page, would be next. All runs had their files in
the operating system's cache. On a disk, each of these loads is a random read.
