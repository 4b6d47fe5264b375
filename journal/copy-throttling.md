# Fixed against adaptive limits on copies

**Problem.** Repair should use at least 60% of the spare bandwidth while write p99 stays within twice its
normal value. The spare bandwidth is unknown and changes.

**Method.** `bench/experiments/copy_throttle_policies.cc` runs real hosts in simulation, each behind a FIFO
link of 125 MB/s. One host takes writes while 1 GB is copied from it. Write p99 without copies is 3.5 to
4.0 ms. The link is a model: it has no TCP, and the disk never saturates.

Each cell is the share of the spare bandwidth that the copy used, and write p99 during it.

| Limit | Writes at 10 MB/s | At 50 MB/s | At 90 MB/s |
|---|---|---|---|
| Fixed 20 MB/s | 16%, 3.6 ms | 24%, 4.0 ms | 51%, 4.3 ms |
| Fixed 60 MB/s | 45%, 4.0 ms | 69%, 5.0 ms | 97%, 14.4 ms |
| Fixed 1,000 MB/s | 96%, 71 ms | 98%, 108 ms | 115%, 1,556 ms, and 868 writes refused |
| **Adaptive** | **67%, 6.3 ms** | **77%, 7.6 ms** | **80%, 7.4 ms** |

No fixed limit meets both goals at more than one load. The adaptive one does at all three, though p99 comes
within 3% of its bound.

**Two versions that failed.**

| Version | 10 MB/s | 50 MB/s | 90 MB/s | Cause |
|---|---|---|---|---|
| Back off at 1.3 times the baseline | 20%, 3.9 ms | 34%, 5.2 ms | 50%, 5.2 ms | Probably noise: windows of one sample counted, and the baseline could only fall during a copy |
| At 1.5 times, with at least 8 samples | 31%, 9.4 ms | 39%, 10.3 ms | 46%, 9.4 ms | The receiver chose the chunk size |

The second was worse than a fixed limit on both counts. The receiver had no foreground load, so its limit
and its chunks grew. One 2 MiB chunk holds this link for 17 ms however long the pause after it, so the source
kept backing off to no effect. The burst matters as much as the rate. Now both ends bound a chunk to 2 ms at
their own rate, and a back-off starts from the measured throughput.
