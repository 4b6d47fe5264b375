# Scans wait for memory, not for arithmetic

## Problem

A filter on a dictionary with count, sum and max by a small key should take about 0.6 ns per row.
Over the tablet store it took 2.3 to 3 ns. In the profile, most samples were on the
first load from a page: its reference count, its null bitmap, then its data.

All figures are thread CPU time on a 32-vCPU Zen 5 virtual machine that was running other loads,
which moved absolute times by 30% between runs. The versions within one table row ran alternately in one
process, over 5 million `shipments` rows in 8 tablets, with the caches flushed before each scan.

## What the memory system allows

Reading 64 MB in randomly placed pieces, in GB/s on one core:

| Piece | 4 KiB pages | 4 KiB pages, prefetched | Huge pages | Huge pages, prefetched |
|---|---|---|---|---|
| 4 KiB | 5.4 | 7.8 | 13.7 | 16.4 |
| 32 KiB | 9.2 | 15.0 | 23.2 | 24.9 |
| 1 MiB | 12.1 | 18.4 | 36.6 | 37.8 |

A column of a block is 4 to 32 KiB, so the sequential 35 GB/s is out of reach: the query's 12 bytes
per row cost 0.5 to 2 ns.

## Options

Median ns per row of the query over the whole table:

| Prefetch of the next block | 4 KiB pages | Huge pages |
|---|---|---|
| None | 2.97 | 2.32 |
| Page header and null bitmap | 2.55 | 1.97 |
| Those and the first 2 KiB | 2.27 | 1.77 |
| The whole page | 2.39 | 1.85 |
| The first 2 KiB, and 2 KiB ahead inside the kernels | 2.24 | 1.72 |

- **Chosen: headers, bitmaps and the first 2 KiB.** Prefetching inside the kernels adds 1 to 3% and
  would touch every loop. The executor names the columns, because it remembers them across cursors: a
  cursor over a small tablet has one block to scan, and nothing to learn from. With 10,000-row
  tablets that took the query over recent rows from 7.3 to 5.9 ns.
- **Huge pages** gain 22% by themselves (the two columns are two simultaneous processes). mimalloc 3.2
  as packaged never asks for them, whatever its options, so the server advises its arenas. It starts
  at 256 MiB of resident memory, so that 60 small servers on one machine do not grow. The cost of a
  huge-page fault to write latency was not measured then, and [was large](page-faults.md).
- **Not reading the column.** `max(eta)` is 8 of the 12 bytes. Block statistics show when it cannot
  change any group, provided the newest blocks come first. With both, the query went from 2.4 to
  1.5 ns, at equal times of the other queries (separate runs). It gains nothing where the column is
  unrelated to insertion order, and then costs one statistics lookup per block.

The whole next block is now prefetched in small steps: see [uncached-scan-rate.md](uncached-scan-rate.md).

## Small tablets

A request over 50 tablets of 10,000 rows took 9 ns per row. On the busy machine a cache miss took 400
to 600 ns, and one core read 30 KB in five pieces in about 5 µs, however they were prefetched. So
only fewer bytes and fewer dependent misses could help. The figures are CPU time per request for the
benchmark's mix of queries, with evicted caches, from a temporary driver over
`bench/micro/shipment_stores.h`.

| Change | Before | After | Method |
|---|---|---|---|
| Each level of metadata prefetched for all tablets at once | 631 µs | 600 µs | Alternating in one process |
| The first 2 KiB of the columns prefetched in turn, line by line | 600 µs | 573 µs | The same |
| Scaled pages expanded by the executor, after the filter | 865 µs | 631 µs | Simultaneous processes |
| The pruning conjunct tried and prefetched first, 8 blocks ahead (8 tablets of 625,000 rows) | 4,024 to 4,113 µs | 2,450 to 3,433 µs | Three simultaneous processes each |

Storage had expanded timestamps into a new allocation for each block. mimalloc reuses a freed block
only after the rest of its page, so that probably wrote to uncached memory every time.

## Wrong guesses

- Trimming a batch to the run of rows that passed a time filter should have saved 40% of the bytes of
  small tablets. It gained 3 to 4% on the mix and cost a selective query 30%, so it was dropped.
- A longer prefetch distance did not speed up pruning. The cursor was prefetching the statistics of the
  first conjunct, and the second was the one that pruned.
- A first test of huge pages, on the kernels' microbenchmark in separate processes, showed 5%, and I
  dropped the idea. That was noise. Only the bandwidth table above brought it back.
- Prefetching the *current* block when it is opened showed no gain: the loads follow too soon.
- Each part of a split scan read the header of every block, to count the visible ones. Dividing
  blocks by index avoids that. The gain, perhaps 10% on scans that prune most blocks, is within the
  noise.
