# Enforcing the memory limit

**Problem.** The first server counted its buffers, log entries, scans and cache and kept their sum at 75% of
the limit. During a bulk load with a limit of 128 MiB that sum was about 90 MiB and the process used 435 MiB.

**Where it was.** A heap profile at the peak showed 130 MiB live: 72 MiB of pages, 9 MiB of key indexes and
about 35 MiB of WAL, Raft and socket buffers. The rest was held by the allocator, mostly in the heaps of 32
apply threads that each ran now and then.

Peak resident size of the largest of 6 servers, loading 3 to 6 million 40-column rows, one run each on a busy
machine, limit 128 MiB:

| Change | Peak |
|---|---|
| glibc malloc, 32 threads | 322 MiB |
| mimalloc, 32 threads | 435 MiB |
| mimalloc without huge pages | 437 MiB |
| ... and a purge delay of 10 ms | 467 MiB |
| ... and a purge delay of 0 | 251 MiB |
| ... and 4 threads | 189 MiB |
| ... with 2 threads and feedback from the resident size | 141 to 150 MiB, settling at 111 to 117 |

With a limit of 256 MiB (5 threads) the peak was 279 MiB, settling at 220 to 232.

**Choice.** One thread per pool for every 48 MiB of the limit; below 1 GiB, no huge pages and immediate purging;
and a controller that shrinks the buffers' and the cache's shares while the resident size is above 90% of the
limit. Counting every buffer exactly was rejected, because the allocator's part cannot be counted.

Wrong guesses: that huge pages were the cause, and that a short purge delay would do as well as none.

**Cost.** At 128 MiB only about 55 MiB remain for buffers and cache. A hot set of 17,000 rows in each of 24
tablets then no longer fit, and updates fell from 250,000 to between 100,000 and 130,000 rows/s. At 256 MiB
the rate held. 

**Bursts.** With writers at several times the sustainable rate, the peak at a limit of 256 MiB was still 312 to
345 MiB. Three other settings of mimalloc's page retention changed nothing. The cause was ours: the cache's share was
recomputed every 250 ms, and the buffers could fill in that time while the cache stayed full. Recomputing it
whenever the buffers have grown by 1/64 of the limit gave peaks of 281 MiB at 256 and 142 MiB at 128.

**Backpressure.** Kudu rejects a rising share of writes, so clients alternate between full speed and backoff.
Here a leader delays requests, at a rate that falls geometrically with the pressure. In a model with flush rates
of 2, 20 and 200 MB/s (`policies_test.cc`) the admitted rate settles within 5% of the flush rate with no
rejection. Followers cannot refuse committed entries, so they stop applying, and the log bounds the rest.
Real bulk loads at 128 MiB still saw rejections, because clients had 40 MB in flight and the queue of delayed
requests holds 4 MB.

**Large limits.** At 12.6 GB the controller shrank the cache to its minimum, because eviction did not lower the resident
size. [separate-machines.md](separate-machines.md) has the figures and the fix.
