# Snapshots below the writes in flight

**Problem.** [At full size](../results/full-size-with-brownouts.md), three quarters of a server's part of a query were the wait for earlier writes, and 124 of 150 ms on the last server.
A write crosses about thirteen wake-ups, and an echo three. So the queries had the writes' latency, 82 against 61 ms, where their limit was 30.

A query needs only the writes that were acknowledged before it began. It waited for the others because the voters' clocks follow the time.

## Options

| Option | Verdict |
|---|---|
| Stamp a write when it has committed | A later leader must give it the same timestamp, which takes a second round of replication |
| Stamp entries in the future, by the expected commit time | The servers' clocks follow their entries, and the voters follow those. It also covers only the expected delay, and not the tail |
| A second clock in each voter, for acknowledged writes | It is the same as the last option, with a new rule for majorities that needs its own proof |
| Acknowledge a write once all tablets have closed it | A write of one row would wait for the slowest of all servers |
| **The voters lag, and the writer issues its own timestamp at the end** | Built. [timestamps.md](../../docs/internals/timestamps.md#deferred-issue) has the rules |

This is reading at the greatest acknowledged timestamp, but no rule of safety has changed: a voter could always advance by one tick only, and a stamp could always lie above the issued ones.
The fetch that issues a commit has only moved from the leader to the client. So it has no model of its own. A server trusts such a client already, since that could overwrite every row.

**An earlier rejection was wrong.** [brownouts.md](brownouts.md) held that one writer of single rows in any table cancels the gain. Such a writer is stamped just above its own fetch, and so moves nothing.
That needed a floor per replica instead of the server's, and `start_issuing` for the request's own entries only. A writer to the *same tablets* does cancel it, because their logs order it above the unissued entries.

| Detail | Reason |
|---|---|
| The client chooses one timestamp for its flush | With each server's own clock, the last arrival would issue the writes of later flushes on all other servers |
| That timestamp runs at half speed while the clocks stand after an election | Otherwise all flushes of 200 ms would be equal, and the first to end would issue them all |
| A writer that waits for each flush, or with under four servers, does not defer | Its rate would fall by a quarter |
| A producer's binding is not issued | It ends long before the rows of its flush |
| The lag is 400 ms | Voters accept 500 ms of lead from a client |

## In the simulator

Each request involves every server, and round trips take 3 ms. Latencies are p50/p90/p99 in ms, of one seed.

| Cluster | Query before | After | Write before | After |
|---|---|---|---|---|
| 30 servers, 4 ms more for three in ten packets, syncs of 2 to 4 ms | 16/20/24 | 10/14/19 | 20/24/25 | 25/29/35 |
| The same, with about four brownouts at any time | 25/39/61 | 12/20/37 | 30/43/119 | 31/43/80 |

## On one idle machine

`nyala bench` with 32 cores, 4 million rows, 250,000 upserts/s and 100 queries/s for 15 s, on a991f170 with and without the deferral. The runs alternated, and their checked answers were right. Latencies are p50/p99 in ms.

| Cluster | `status_board` without | With | Write batch without | With |
|---|---|---|---|---|
| `dense` | 8.6/18, 8.0/17, 8.3/18 | 7.2/12, 7.0/13, 6.9/14 | 4.9/14, 4.1/11, 4.7/11 | 5.0/10, 5.1/11, 4.7/11 |
| `wide` | 27/50, 23/50, 22/55 | 29/67, 23/50, 22/44 | 22/44, 18/44, 17/44 | 26/63, 22/56, 20/48 |
| 12 servers, 3 ms apart, each stalled 3% of the time | 20/69, 20/82, 20/68 | 16/92, 16/146, 14/56 | 20/94, 19/107, 20/94 | 25/131, 26/**862**, 23/110 |

So it gains a fifth of the median where CPU time is plentiful, and costs the writes as much. It does not lower the p99 under stalls. The 862 ms are not traced.
It stays because it also keeps slow commits, as beside heavy work or on a slow disk, out of the queries.

The same against 0.6.0, with 12 million rows for 20 s, on a70c317f:

| Cluster | Request | 0.6.0 | 0.7.0 |
|---|---|---|---|
| `dense` | `status_board` | 4.9/9.7, 5.7/17, 5.0/13 | 5.9/17, 6.1/15, 6.1/16 |
| | `track` | 2.0/6.3, 2.7/12, 2.0/6.2 | 2.8/9.2, 3.0/6.2, 3.1/8.2 |
| | Write batch | 3.5/8.6, 4.0/15, 3.6/9.2 | 3.6/14, 3.7/15, 3.7/21 |
| `wide` | `status_board` | 15/132, 16/184, 15/59 | 18/41, 17/39, 21/45 |
| | `track` | 3.3/192, 3.2/82, 3.3/25 | 6.2/19, 6.2/24, 7.2/23 |
| | Write batch | 16/152, 16/161, 16/89 | 16/39, 14/37, 18/41 |

## On 60 machines

[There](../results/full-size-with-deferred-issue.md), the last server's wait for writes fell to 0.5 ms, but a short alternating run showed no faster queries, and slower writes.
[A longer one](../results/full-size-with-shared-threads.md) on a warm cluster gave 48/145 ms against 61/731, and 61/159 against 55/220 for the writes.

## What remains

- SQL statements, blocking clients and single rows do not defer. While they write to the same tablets, queries wait as before, and their leaders need a fetch beside each replication.
- A transfer of the leadership need not move the time to the closed timestamp limit, because the former leader could give that up.
- A point read is slower than in 0.6.0, which is not traced. A fetch may need its second round more often while the voters' clocks stand.
