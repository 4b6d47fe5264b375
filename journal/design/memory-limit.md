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

**Choice.** One thread per pool for every 48 MiB of the limit (later 32); below 1 GiB, no huge pages and immediate purging;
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
size. [separate-machines.md](../results/separate-machines.md) has the figures and the fix.

## Second round: where the rest was

With deferred writes the accounts held 40 MiB of a 128 MiB limit, and the process still peaked at 157 to 180 MiB.
The guess was the allocator again. A heap profile by call site showed 120 MiB *live* at the peak of a bulk load:

| Live memory | Cause | Change |
|---|---|---|
| 35 to 39 MiB of strings | Peer frames, socket queues and WAL batches had fixed bounds of 4 to 32 MiB | They are proportional to the limit |
| 24 to 33 MiB of received frames | Fixed bounds on unacknowledged and unapplied entries | The same |
| 14 to 36 MiB of payloads | One buffer held all payloads of a request, and a few accepted entries kept it alive | A large write has its own buffer |
| 8 MiB | The WAL's aligned copy doubled its capacity | It has the exact size |
| 27 MiB, during a row stream | Chunks of up to 5 MiB, copied three times | Chunks are at most 1/320 of the limit |

Peak resident size of three servers with a 128 MiB limit, over a bulk load of 1.5 to 7.5 million rows and scattered
updates. These are single runs on a busy machine, in the order of the changes:

| Change | Peak | Accounted memory in the steady state |
|---|---|---|
| Before | 164 MiB | 40 MiB |
| Queues proportional to the limit | 159 MiB | 33 MiB |
| ... with 4 threads per pool instead of 2, and smaller chunks | 179 MiB | At the minimum |
| ... and objects above 8 KiB in one glibc heap | 149 MiB | 55 to 60 MiB, against 33 without it in a paired run |
| ... and shares that start low and grow only by what recent peaks leave | 157 MiB | 40 MiB |
| ... and a tighter bound on unacknowledged and unapplied entries | 139 to 156 MiB | 40 MiB |
| ... and a buffer per large write | 120 to 130 MiB (four runs with few updates); 135 and 145 MiB once a row stream starts | |
| ... and a target of 85% of the limit instead of 90% | 130, 132 and 136 MiB, with the row stream | |

No change helped the peak much until the payload buffers, because each uncovered the next largest burst. The feedback from the
resident size could not help either: the shares were already at their minimum.

mimalloc keeps partly used memory per thread and size class, about 25 MiB here. Three settings for reclaiming it
changed nothing. Sending every object above 1 KiB to glibc made threads contend for its lock: context switches took
24% of the CPU time instead of 9%. With a threshold of 8 KiB they take 16%, and the saving is as large.

**Metadata.** A block's description took 7.4 KB, a third of what a limit of a tenth of the data leaves per block.
Keeping its page entries in their file encoding makes that about 5.5 KB, by calculation.

**What remains.** The idle process is 22 MiB, and the last blocks of 12 tablets are 8 MiB of dirty pages. With a limit
of 68 MiB and 10 million rows, the resident size was 55 to 105 MiB and peaked at 121. Small limits also make bulk loads
slow: 95,000 to 150,000 rows/s at 128 MiB, against 190,000 to 260,000 before these changes and 550,000 at 1 GiB. Rejected requests arrive out of order, which
makes the smaller rowsets need merges, and small flushes are copied again when their files are combined.

## Third round: reads, sockets and large objects

**Problem.** Twelve concurrent `count(md5(k))` over values of 1 kB took a server to twice its limit. A read was charged
only for its result, and only between steps. The blocks that it had decoded, its intermediate values, the copies for
encoding, and the response in the socket's queue were in no account. A step of 32 blocks could add 128 MiB before any check.

Peak resident size over the limit in `tests/process/cluster/test_memory_limit.py`. These are single runs on a busy machine:

| Workload | Limit | Before | Reservations and socket limits | ... and a shared heap for large objects | ... and a target of 80% |
|---|---|---|---|---|---|
| 12 row streams of 1 kB values | 1 GiB | 2.21 | 1.38 | 0.95 | 0.84 |
| The same | 256 MiB | Timed out after 42 rejections | 0.89 | 0.94 | 0.80 |
| 6 aggregations with large states | 1 GiB | Above 1 in the load | 1.17 | 1.03 | 0.89 |
| The same | 256 MiB | 1.77 | 0.81 | 0.92 | 0.78 |
| 8 scans of rows of 4 MiB | 256 MiB | 2.26 | 0.83 | 0.86 | |
| 40 cursors that stop reading | 256 MiB | 2.35 | 0.85 | 0.79 | |

The shared heap changes nothing at 256 MiB, so those two columns show the variation between runs. The last column's row streams
ran in a version 1 cgroup with the same limit as the server, which was never reached, and killed nothing.

**Reads wait instead of failing.** Rejecting a read after it has decoded a block wastes that work, and with 96 chunk requests in
flight some tablet lost every time. A read now reserves its memory first. The estimate needs the size of the largest block's strings.
Finding it would visit every block, so each store keeps the highest value that it has seen.

**The allocator, again.** With the accounts right, 1 GiB still failed. mimalloc keeps large freed objects per thread, and evicted
pages did not fit the buffers of the reads that displaced them.

| Option at 1 GiB | Highest peak |
|---|---|
| Purge delay of 0 | 1.07 in the aggregations |
| ... in units of 64 KiB, without huge pages | 1.05 |
| Objects above 64 KiB in one glibc heap, once memory is short | 1.03 |
| ... with a target of 80% instead of 90%, and a purge after each eviction that matters | 0.89 |

Immediate purging was the wrong guess: it costs page faults on every server and was not enough. The shared heap starts only under
shortage, and the pages of fixed-size values stay on huge pages. The lower target costs a tenth of the limit in cache up to 2 GiB,
and nothing from 4 GiB. The state of one read may now have 1/8 of the limit instead of 1/5, because it is copied once.

**Sockets.** TCP already slows a sender that the server does not read, so large requests simply wait their turn. A paused client
would hold its turn, or its unsent responses, until the TCP timeout of 10 s, so it is disconnected when others need the memory.

**Dry runs.** The set of a staged transaction's key hashes took about 10 bytes per row: 0.95 of 256 MiB at 8 million rows, and
unbounded. It now holds a fixed number of hashes. Ascending keys need no set, and others take one pass per partition of the hashes.
The changed cells of keys that a transaction writes again later are counted, and displace the cache, but have no bound.

**Limits below 256 MiB are refused.** The simulator's tests keep 32 MiB, since they check the accounts and have no resident size.

**The scheduler.** It read the state of every replica after each flush, so flushing n idle tablets took n² steps. It now ranks them
at each poll, and examines at most 24 after an operation. A list of due flushes had the same effect only for flushes that were not urgent.
