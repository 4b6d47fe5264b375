# Direct reads beside the kernel's cache

**Problem.** A cold scan took more than twice the CPU time of the same scan from the kernel's cache, and the [`cold` profile](cold-at-full-size.md) saturated its disk.
[Earlier](cold-reads.md), direct reads had lost because they give up that cache.

The figures are from a virtual machine with a load of 70 from other work. Four threads read random ranges of a file of 1 GiB in batches of 8, twice with each method, in turn.

| Method | 8 KiB: reads/s | CPU, µs | 256 KiB: GB/s | CPU, µs |
|---|---|---|---|---|
| `RWF_NOWAIT`, then `pread` | 57,000; 64,000 | 31; 27 | 2.3; 1.8 | 163; 198 |
| `O_DIRECT` and `io_submit` | 82,000; 91,000 | 11; 11 | 2.0; 1.7 | 40; 36 |
| **The same into huge pages** | 78,000; 96,000 | 13; 10 | 4.3; 4.1 | 21; 22 |

So direct reads alone save CPU time, but only contiguous memory raises the bandwidth.

**Choice.** `cachestat` tells whether the kernel has a range, and starts no read, unlike `RWF_NOWAIT`. Such a range is copied as before. The others are read directly,
except in one batch of eight, so that a machine with spare memory still caches what is read repeatedly. That share was not tuned. Every failure of a direct read
falls back to a buffered one, which reports the error. Before Linux 6.5 all reads are buffered.

The buffers come from one pool in huge pages. From the shared heap, they had caused over half of the context switches of scans, which waited for its lock.

| `read_cold` in `tablet_stores`: one thread, one pair side by side, at a load of 110 | Before | After |
|---|---|---|
| Cold scan: CPU; wall time per row, ns | 9.6; 20.9 | 6.4; 12.4 |
| Reads per million rows | 107 | 63 |
| Cold read of one row with 40 columns: CPU, µs | 1,616 (860 on another day) | 628 |
| Cold upsert: CPU, µs; reads | 54; 2.8 | 42; 2.3 |

"After" includes the [other changes](cold-at-full-size.md) of the same day, which account for the fewer reads.

## What remains

- Decoding alone takes 3.5 ns per row, so a cold scan reaches 55% of that limit in CPU time and 28% in the wall time of one thread. The target is 70%.
  A thread still waits for each batch. To overlap that, it would have to claim its next rowset before it decodes the current one.
- A point read makes 40 requests of about 10 µs each, and decodes for 220 µs. Its target of 200 µs needs a second layout by rows.
- Data takes about eight times as many reads to get into the kernel's cache.

**A mistake.** Charging the cache for whole units of the pool made a small cache's working memory vary by more than the margin of "full". A scan was then admitted and evicted the hot pages, which a test caught.
