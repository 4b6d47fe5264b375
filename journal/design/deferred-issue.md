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

## On 60 machines

[There](../results/full-size-with-deferred-issue.md), the last server's wait for writes fell to 0.5 ms, but a short alternating run showed no faster queries, and slower writes.

## What remains

- SQL statements, blocking clients and single rows do not defer. While they write to the same tablets, queries wait as before, and their leaders need a fetch beside each replication.
- A transfer of the leadership need not move the time to the closed timestamp limit, because the former leader could give that up.
