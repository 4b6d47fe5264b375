# Cold lookups and feedback loops at full size

**Problem.** [On 60 machines](../results/full-size-with-brownouts.md), a new slice of `customer_open` took 0.6 s, and the portal's load collapsed with thousands of file reads a second on each server.
[One server's model](portal-loads.md) had shown neither, because its cache was never full.

## What the counters of that run show

From two servers and one gateway, in intervals of 30 s.

| Observation | Cause | Change |
|---|---|---|
| At 1,000 queries/s, up to 3,000 of 3,300 file reads a second were index chunks, for minutes | With more data than cache, the cache counts as full from two thirds on. It then admitted one chunk in 16, and loaded no whole run, not even in a warm-up. A lookup reads its chunks one rowset after another | Runs that lookups keep missing may take half of the cache |
| With the portal, 21,000 to 35,000 page loads a second | The same sample of one in 16, also for the followers' warm-up | A block is admitted at its second miss since the last sweep, and always in a warm-up |
| With the portal, each round timed out, and servers scanned up to 220 million rows a second | The scans of a round that had timed out read the tablets instead | They wait for the next round, and fail after the client's timeout without a scan |
| Views ended for their state meanwhile | One failed load ended its view with all slices. Loads also queued for admission at an aging snapshot | A load can be rejected, and then removes only its slice |
| From the code: `depot_join` scans 500 million rows once its snapshot is 500 ms old | Each such scan needed a round of its own, which took all views back in time | A *private step* of the view's own columns, for snapshots up to 5 s old |
| After the load, 12 GB were resident and 4.7 to 7 GB accounted. After a restart, 7.5 and 6 | Probably fragmentation of the heap. The memory budget then shrinks the cache | None |

## What each change gained

Counts from the tests of each change, with a full cache. The first two earlier figures follow from the sample of one in 16.

| | Before | After |
|---|---|---|
| Scans of a column until it is cached | 16, on average | 2 |
| Lookups until a run of 32 chunks is cached | About 2,000 | Under 17 |
| Gaps of all views, with six bursts and a scan before each | At least 12 | 6 |

Three local servers had 1.27 GB of data each under a limit of 1.5 GB, near the ratio of `full`. With 300 dashboard and 1,500 portal queries a second and 12,000 upserts, one of them then made 85 file reads a second,
of which 7 were index chunks. That is one run on a busy machine, with checked answers. The previous build was not run on it.

## The next run

On 60 machines with the first two changes, the median server read 4 index chunks and 137 file ranges a second under 1,000 portal queries a second. The limit was then the slowest server.
Its lookups waited 100 to 300 ms for a thread, on a machine that lost 40% of its CPU time or led 75 to 100 tablets, while the median one was 45% idle. A load cost about 2 ms on each server, mostly in cache misses.

Every replica has the lookups' pages cached, so the client now estimates each server's queue from its responses, and passes a leader's tablets to followers with much shorter ones.
In the simulator, a leader whose tasks wait 40 ms then delays two rounds of lookups, and the next five take under 20 ms each.
The first version compared two estimates of one kind, whose noise moved tablets in a general overload too. It now compares the leader's repeated wait with the follower's peak. **This was not run on 60 machines before it landed.**

| Next step | Estimate |
|---|---|
| Copy only the columns of the filter and the sort for all located rows, and the others for the first rows | 3/7 of the row prefetches, which are the largest function at a tenth of the scans' time |
| Rank the blocks of a rowset in one hold of the store's mutex, instead of one per block | A twentieth |
| One pass per tablet for all plans of a batch | Nothing at this rate, where a gateway has one load per two rounds |

## Rejected

| Option | Why not |
|---|---|
| Sending loads to a fixed replica | It would need a third of the cache, but all replicas' indexes and columns fit, at about 4 GB. A fixed replica can be the slowest machine |
| Loading many slices in one request | They already share a request per server and round |
| A second copy of the rows, so that a cold row takes one read | It doubles the disk and the writes. **A cold row still takes a read per column,** in one batch |

## Wrong guess

Cold rows were the first suspect. Single cells were under 300 of the reads in a second.
