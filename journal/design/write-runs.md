# Write runs, for updates all over a terabyte

**Problem.** At the ratio of 1 TB to 12 GiB, a flush finds about one update per block. [Deferred writes](deferred-writes.md) were designed for fifty. Each flush read nine pages of every changed block
and rewrote their deltas, the page list and the rowset's directory, at 210 to 240 µs per update. One unsaved write also counted its rowset's whole directory as a write buffer, so a server with
300 million rows in 256 MiB flushed every 500 to 1,000 updates.

## The limit

| Step of an update | Least cost | Why |
|---|---|---|
| Find the row | 2 reads, about 10 µs of CPU time with `O_DIRECT` | The outcome is part of the reply, so no write is blind. Page lists take 2 KB per block, and the memory has 2.5 KB for everything |
| Save it | 1.2 times its size | One record |
| Fold it into the pages | 250 µs and 1.5 KB per block, and sqrt(2 × 45 B × 150 KB / n) per update for deltas and bases | With n updates per block and fold: 230 bytes for n = 256, and 520 for n = 50 |

So a fold needs about 250 updates per block, or 22 KB, which is 30 times the write buffers. They have to accumulate on disk.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| Records in the page list, which a write reads anyway | Each flush rewrites 1.5 KB and the earlier records for one new record |
| A list of record extents per block, in the directory | Each flush rewrites the directory: 250 bytes per update at 0.4 updates per block |
| Load a block's saved records with its slots | No reader would change, but each write would read 6 sections and parse 130 records |
| One run per tablet | Finding a rowset's part needs the same index, and no part could be dropped or merged by itself |
| **Runs per rowset, listed in the manifest, with an index of their rows** | |

All runs of a flush are adjacent in its file, so the writing is as sequential as with one run. The row index takes 2 bytes per record in the cache, and lets 96% of the writes ignore the runs.

## What shaped it

- **A rowset is folded whole or not at all.** A run then has no obsolete section, and no block needs a saved marker. The price: one hot block makes each flush fold its rowset, as before.
- **Moving pages must not fold.** The first design folded whenever a page list was rewritten. By calculation, a fold's deltas are a quarter of a file that also has runs and undo, so emptying that file would have caused another fold, and so on.
  Folds now write to the long-lived file, and a move leaves the runs alone.
- **Scans decide.** A scan pays for every record of its blocks, so four scans of a rowset make its fold due. A table that is scanned all the time is folded by each flush, as before.
- **The writer may apply a block's records while a flush saves them.** Completing that flush must then neither attach the run to the block nor mark its pages clean.
- **The time of a base.** An update in place finds the rows of a delta by a last write above that time. For a write at exactly that time, the next flush lowered it, if the timestamp map had a shift there.
  A late fold no longer finds that shift, and would have lost the row. It lowers the time in any case. This was found by reading, and `write_at_the_time_of_the_base_survives_a_late_fold` covers it.
- **Spare cache was a trap.** After each flush the cache's limit rises, and writes then loaded their pages, which makes a rowset dirty. A server whose data exceeds its cache now defers whenever a page is absent.

The random model test found no bug of the store, but one of its model, which recorded a versioned deletion that `inserted_by` had rejected.

## Results

`update_scattered_rows` in `bench/micro/terabyte_server.cc` gives 16 million rows the memory per block of that server. It checks every row. The machine had 32 cores and a load of 10 to 70 from other work, and each version ran once.

| Per update | Before: 40 updates per block | After: the last quarter of 400 |
|---|---|---|
| CPU time from the kernel's cache: apply; flush | 29; 208 µs | 20; 9 µs |
| The same from the disk | 96; 293 µs | 38; 13 µs |
| Reads | 9.3 | 1.5 |
| Write amplification | 67, and rising | 6.9 |

One server with 256 MiB and 300 million rows of 26 columns, all NULL but two, took guarded upserts of 8 columns from four writers, without the kernel's cache.

| Intervals of 20 s | Before | After |
|---|---|---|
| Upserts/s | 4,900; 2,800 | 14,400; 18,500; 20,600 |
| CPU time of the server per upsert | 381; 618 µs | 132; 112; 110 µs |
| Write amplification | 32; 59 | 3.7; 2.9; 4.1 |
| Updates per flush | 1,065; 544 | 12,000 to 14,000 |
| Ascending inserts afterwards | Under 20 million rows in 60 s, with stalls of 3.5 s | 2 to 3 million rows/s |
