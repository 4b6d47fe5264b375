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

The machine had 32 cores, one shared disk and a load of 10 to 120 from other work, so only CPU times and counts mean much. Each figure is from one run, and every run checked its rows.

`update_scattered_rows` in `bench/micro/terabyte_server.cc` gives 16 million rows the memory per block of that server. Its amplification is per logged byte.

| Per update, in the last quarter | Before: 40 per block | After: 400 per block | 1,200 per block, in one tablet |
|---|---|---|---|
| CPU time from the kernel's cache: apply; flush | 29; 208 µs | 20; 9 µs | 17; 8 µs |
| The same from the disk | 96; 293 µs | 38; 13 µs | 28; 6 µs |
| Reads | 9.3 | 1.5 | |
| Write amplification; that of the runs | 67, and rising | 6.9 | 9.1; 5.3 |
| Scan of an updated column, per row: the second; the sixth | 8.3; 7.3 ns | 22; 10 ns | 21 ns for the second |

With 2,000 updates per block in half of the rows, the quarters had amplifications of 6.7, 8.9, 11.0 and 10.8. So it levels off near 11 there, once bases are rewritten.

A server took guarded upserts of 8 columns from four writers, without the kernel's cache. Its rows had 26 columns, all NULL but two. These runs ended before the first folds, and so understate the amplification.

| Intervals of 20 s | 300 million rows, 256 MiB: before | After | 1.2 billion rows, 1 GiB: 0.6.0, on an earlier day | After |
|---|---|---|---|---|
| Upserts/s | 2,800 to 4,900 | 14,400 to 20,600 | 2,600 to 19,900 | 29,600 to 42,100 |
| CPU time of the server per upsert | 381 to 618 µs | 110 to 132 µs | 159 to 769 µs | 35 to 39 µs |
| Write amplification | 32 to 59 | 2.9 to 4.1 | 5 to 67 | 0.5 to 4.0 |
| Updates per flush | 544 to 1,065 | 12,000 to 14,000 | | 150,000 to 300,000 |
| Directory loads per upsert | | 0.33 | | 0 |

Under 256 MiB, only about 100 MB are left for the cache and the buffers, so the directories do not fit.

`write_and_scan/dense_newest`, in memory, ran three times beside the old version: 720 to 870 ns per write against 840 to 1,010, and 1.2 to 1.4 ns per scanned row against 1.3 to 1.6.

## What each later change gains

| Change | Result | Kept |
|---|---|---|
| A write reads its row's sections only if they may decide it, and a batch reads them together | `write_uncached/scattered`, whose updates are skewed: 0.58 reads per write instead of 0.72. Without runs it had 0.57. Apply and flush take 10.8 µs, as without runs, instead of 12.7 | Yes |
| Merging at 11 times a run's records instead of 5 | Amplification of the runs: 5.0 instead of 5.2 | No |
| zstd for sections from 1 KiB | 4.7 instead of 5.0, for 2 µs more per update, and scans of 32 ns per row instead of 19 | No |
| Counting files as small below 1 MiB instead of 8, which scales that limit with the benchmark's tablets | 7.4 instead of 9.1 in all. So a fifth of the benchmark's figure is an effect of its size | No |
| Evicting the slots and the page list of a block that was searched once before any directory | As many directory loads: 0.38 per upsert under 256 MiB | No |

The wrong guess was that the runs' amplification came from the number of merges or from emptied files. It is the size of a record: about 100 bytes with its index entry, or 1.7 times the logged update, written three times.

## The write outage

After scattered upserts on 300 million rows in 256 MiB, ascending inserts had timed out after 60 s. It had two causes.

- A gateway's sample for statistics read the whole table. It now reads 1,024 to 2,048 blocks: 0.8 s of CPU time and 3,500 reads for those rows. A tablet that has over a million of the sampled rows still walks all its directories.
- With only that fixed, the inserts after the upserts added under 20 million rows in 60 s, with stalls of 3.5 s. With runs, they ran at 2 to 3 million rows/s up to 400 million rows. Which part of the old flushes stalled them was not traced.

## What stands in the way

| Target | Now | Obstacle |
|---|---|---|
| 25 µs per upsert | 35 to 39 | 40% is the kernel, for 1.9 reads of 7 µs each. No function of the server has over 3%. A page list that decodes only the needed entries would save about a tenth |
| An amplification of 6 | 7 to 11 | Sections by column, in the encodings of pages, would about halve the runs' 5 and let a scan skip columns |
| A short replay | 31 s after a kill at 1.2 billion rows, with 26 s of CPU time. `/health` now waits for it | A flush writes its whole manifest, 55 MB per TB. Flushing every 150,000 updates, for a replay of 5 s, would add 5 to the amplification. Manifests need deltas first |
| 300 µs per cold point read | 633 to 753 µs for 26 columns, in 25 requests of 19 KB. Unchanged | 55% is the kernel, mostly per request. Checksums take 6%, so addressable parts of pages would save about 100 µs. Only a layout with a block's pages adjacent needs fewer requests, and it costs scans 69 times as many |
| 10 µs per insert of a random key | 7.5 µs at 15 million UUIDs and 11 at 30 million, in 256 MiB. Unchanged | The Bloom filters of about 10 overlapping rowsets give 0.12 false positives, each a key page of 57 KB. At 1 TB, filters take 4.7 KB per block and the memory has 2.5, so an insert needs at least two reads |
