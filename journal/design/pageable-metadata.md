# Pageable metadata

**Problem.** Every block kept 6 KB of slots and page entries in memory: 23 GB per TB. A server stopped taking writes at 20 to 40 times
its memory limit, and a start read and decoded every directory.

## Options

| Option | Pinned per TB | Why not |
|---|---|---|
| A smaller resident record per block | 0.75 GB allows 180 bytes, and the key bounds and counts alone take 100 | A start still reads per block |
| Page whole rowsets | 0.2 GB | One scattered write would read 100 KB, decode 3,000 entries and pin 430 KB until its flush |
| Page blocks under a resident array of key bounds | 0.4 GB | A start still reads per block, and every user of a block's summary changes |
| **Two levels: a rowset's directory, and a block's page list** | 0.22 GB measured | |

Only the last was built. `Block` stays the object that readers and the writer point to, so the code for cached data has one more branch, and a pin per block or batch.

## What shaped it

- **Deferred writes must not pin the slots.** The first design did that. Scattered updates reach every block, so 48,000 blocks of `cold` would have filled
  the write buffers with 290 MB of slots, and a flush would have found 1.5 writes per block. A load now takes the bounds from the block's log again.
- **`BlockDirectory` may not read a file.** So the summary has the bounds and the last update of each column, and stands in for the blocks that are not loaded.
  A version that is too late only makes the scan cache miss. Installing a flush replaces the summary before any block can be evicted.
- **A page list names its columns by ID**, and each saved block holds the layout that resolves them. The current layout would not do: a running flush and open
  snapshots still read a dropped column.
- **A flush must not load what it leaves alone.** The summary lists the bytes in each file and the first expiry of undo. Expiring undo changes only the directory.
  The bounds in a summary only widen, unless a flush has the page lists of all blocks.
- **Earlier formats** are loaded whole and count as unsaved, so the next flush converts them. A merge's outputs take the same path.

## Results

`read_cold` in `bench/micro/tablet_stores.cc`: 12 stores with 465 MB. No server has run with 100 times its memory limit yet.

| | Before | After |
|---|---|---|
| Pinned bytes per KB stored | 23.5 | 0.22 |
| Reads to open the stores | 60, with every directory | 24, the footers and manifests |

A manifest still grows by about 1 KB per rowset, or 60 MB per TB, and every flush of a tablet writes all of its own.
Narrow tables pin more per byte, since a rowset has at most 262,144 rows, and a quarter of that under a limit of 256 MiB.

## Next

- A rowset with one unsaved block pins its whole directory, 55 KB, as a write buffer. With uniformly scattered updates at 100 times the memory limit, that
  forces a flush after a few thousand writes. Moving the deferred writes to the rowset would let the directory go too.
- Each flush adds an undo segment of 48 bytes to every changed block's directory entry, for one history window. Frequent flushes so shrink the buffers.
