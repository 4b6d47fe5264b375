# Scans of minute-old snapshots

**Problem.** With 700,000 upserts a second on 20,000 rows, a scan of a snapshot took 0.9, 2.2 and 4.2 s at ages of 28, 56 and 84 s, against 7 ms for the latest. It needs one version per row,
but parsed every later undo record, because any of them may be the first change of some cell. Each flush also dropped the [pages that the last scan had reverted](history-retention.md#cheaper-old-snapshots).

## Options

Only the last was built. The costs of the others are estimates.

| Option | First scan at 90 s | Why not |
|---|---|---|
| Stop once every row with a later write has all its cells | One record per row | Only if every write changes every column, and no row gets its first write late. Zipf's law ensures one |
| Each flush also saves the first change of each cell | Two flushes' records: 170 to 450 ms | Every flush would parse all undo, about 15% of a write's cost |
| Keep the bases that each flush has replaced | One record per row after the window, and one flush's records within it | A new format. It is the best design for snapshots without a lease |
| Save the first changes after each lease, and extend them with each flush | The undo in memory: 10 to 20 ms | A new format, and each flush parses its undo for each lease |
| **The first flush after a lease reverts the pages of hot blocks, and flushes keep them in the cache** | No undo | |

A reverted page never changes, so it needs no upkeep. A client takes its lease at an age of 15 s, so the flush parses about 20 s of undo, once. It skips the records of complete rows with one test of a bit.

The pages are evictable, as the last of their block. A flush does not rebuild them after an eviction, or a full cache would make each flush parse the whole history.

## Results

One server with 512 MiB, 2 million rows in 4 tablets, on a machine with a load of 45 to 80 from other work. The figure before is from the run above, and the others are from one run each.

| | Before | After |
|---|---|---|
| First scan at 84 to 90 s; the latest | 4,200; 7.4 ms | 6.8; 5.3 ms |
| Scans at 28, 56 and 84 s | 900, 2,200, 4,200 ms | 406, 5.8, 8.0 ms |

The 406 ms probably came before a flush of each tablet had followed the lease. The interval in which the flushes reverted the pages had 1.66 µs of CPU time per upsert, and the others 1.45 to 1.78.

## What remains

- A snapshot without a lease, one whose pages were evicted, a column that first changes later, and a restarted server still read all later undo once.
- The history is still 12 times this table. The window promises every snapshot of the last 60 s, which takes every version: 42 million of 60 bytes. A lease adds at most one per cell.
