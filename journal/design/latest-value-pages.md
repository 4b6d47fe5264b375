# Updates overwrite pages, and history is undo

## Problem

Kudu keeps the oldest value in its column files and replays every later change, so the newest
snapshot is the most expensive one. A scan of recent rows went from 37 ms to 546 ms after three
minutes of writes.

## Options

`bench/experiments/delta_designs.cc` gives one 625,000-row tablet two minutes of the benchmark's
writes, runs the status board over the newest sixth once a second, and checks that all designs agree.
All use the same pages and kernels. The first row is the real store, with flushes, undo files and key
lookups. The others are optimistic models without files, locks, key index or history.

CPU nanoseconds, as the range of three runs on a machine with a load average of 67 on 32 cores:

| Design | Scan per row: newest 7% active | 7% scattered | 60% | Per write: newest 7% | 7% scattered | 60% |
|---|---|---|---|---|---|---|
| **Latest value in place** | **2.6–3.1** | **2.2–2.8** | **2.7–3.0** | 900–1,290 | 1,830–2,240 | 1,790–2,160 |
| REDO, compacted every 10 s | 10–15 | 4.5–6.1 | 5.8–7.6 | 380–540 | 910–1,120 | 910–1,080 |
| REDO, compacted every 60 s | 44–69 | 9.3–14 | 17–22 | 360–520 | 860–1,000 | 830–1,020 |
| Delete and reinsert | 4.1–5.2 | 5.0–6.7 | 7.3–9.6 | 2,180–2,990 | 2,940–3,640 | 4,030–4,780 |

Cells written per write, compaction included: REDO at 10 s 19, 142 and 89; REDO at 60 s 11, 31 and
23; delete and reinsert 75, 71 and 94. The real store writes 0.8 to 0.9 bytes per byte of log,
of which 53 bytes per write are undo.

Three later runs, with deferred writes in the store and 8 cores shared only among the experiments, gave the same
order. Scans per row with the newest 7% active took 3.2 to 3.3 ns in place, 12 to 14 and 60 to 66 ns with REDO, and
5.2 to 5.3 ns with delete and reinsert.

REDO has the cheapest writes, but its scan cost is proportional to the time since the last
compaction, and buying that down rewrites columns constantly. Delete and reinsert scans well on a
small hot set, but it copies 40 columns to change 8, and moving rows spoils the min/max statistics
of `created_at` when the hot rows are scattered.

## What changed from the first design

It had a row buffer, a sparse delta store, two tiers of delta files and blind updates whose
undo said "the value in the files". The store has one mechanism instead: a buffer pool of
copy-on-write pages.

- **No separate row buffer or delta store.** A sparse overlay has to be merged by every scan: 0.8 to
  2.2 ns per row against 0.6 to 0.7 in a model without an engine. A dirty page is read like a clean
  one, and a scan during writes takes 1.0 to 1.3 times the quiet time.
- **One delta per page, not two tiers.** Deltas are rewritten until they have cost as much as the
  base. For d changed cells per flush in a page of P, that averages √(2Pd) cells per flush. A second
  tier would halve that at d = 20 (by calculation, not measured) and add a read to each cache miss.
  The changed rows need no tracking, because the hidden last-write column identifies them.
- **A flush does not sort, so no row moves.** It is then just a snapshot reader, and the cause of
  Kudu's bugs with mirrored updates does not exist.
- **Updates read the old value.** Undo is then self-contained, and unchanged cells are skipped.

## The price

In the first version an update needed its pages in memory, and pinned about 110 KB of them per block until the next flush.
With 16 MB of cache and 16 MB of buffers for 7.5 million rows and scattered updates, a write cost
540 µs, flush included, against 2 µs when the pages fit. [deferred-writes.md](deferred-writes.md)
describes what removed most of that.

On three servers with 6 million rows (370 MB on disk) and a 128 MiB limit each, one run on an
overloaded machine acknowledged 57,000 of 62,500 offered writes a second with correct answers. Scans
cost 18 ns per row, queries queued for seconds, and resident memory peaked at 178 MB.
