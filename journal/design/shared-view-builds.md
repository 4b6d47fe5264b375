# Views that recover: wide margins and shared builds

**Problem.** On [twelve machines](../results/twelve-machines.md#after-the-fix-of-the-server-conditions), servers with stable leaderships completed 55 of 1,000 queries a second while writes ran.
Each built 0.6 views a second, and corrected only as many rows as one view needs.

## A bound that many blocks overlap

A view did not load its [margin](moving-bounds.md) if statistics left over 4 million rows. Three concurrent loaders had mixed the times across blocks, so every view with a moving
bound missed as soon as the first row was inserted, and was built again after 64 misses. Every earlier measurement had one loader, or fewer rows.

The load may now scan twice the view's rows, up to 128 million. The margin grows with that cost, to 16,384 rows, so that a load stays rare. The view's other scans wait for it.

## One build for all scans

Scans that missed read the same blocks as the build, and competed with it for threads. [views.md](../../docs/internals/views.md) has the design that has since replaced this one.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Which scans wait | Those that find a queue | All. On an idle server, a scan is faster than a build |
| For how long | 250 ms | Until the build ends. Four scans that wait for a cold build would stop the admission of all queries |
| Parallelism | The workers of one build, with a merge of their states | Several builds at once. Each may take a third of the memory for views, and `all_time` alone has most of the rows |
| The oldest snapshot of a hit | 250 ms before the latest of its view | Before the latest of the feed, as it was. A scan that had waited would then miss |

## Measurements

One server with 4 threads, 24 million rows in 48 tablets from three loaders, and the portal's indexes, just restarted. It was offered 4,200 writes and 500 dashboard queries a second.
The load average was 68 to 96 on 32 cores, so the server got 1 to 2 cores. The two runs of a pair were simultaneous. Every checked answer was right.

| Pair | Build | Scans/s in the first 10 s | Builds of views | `status_board` p50/p99, ms |
|---|---|---|---|---|
| 1 | Before | 68 to 204 | 15 | 12,585/16,540 |
| 1 | Wide margins | 91 to 204 | 0 | 6,599/10,209 |
| None | Also shared builds | 96 to 199 | 0 | 6,022/9,312 |
| 2 | Wide margins | 114 to 224 | 0 | 4,984/8,234 |
| 2 | 3c6a66ff, whose clustered copies also grow outside their mutex | 356 to 688 | 0 | 1,494/2,680 |

With wide margins, 64% of the scan threads' samples were in the growth of the [clustered copy](clustered-copies.md) of `customer_open`.

**These runs show no gain of shared builds**, because the benchmark's first queries build the views before it measures. In the simulator, a burst of 31 scans now reads its rows twice.
A failover under load was not measured.

**Wrong guess.** I blamed disk reads for the idle cores of the twelve machines. They waited for their disks for at most 0.1 core. The mutex of a growing copy is the likelier cause.
