# Timestamps from the majority of one tablet

**Problem.** The write leases of 0.4.0 extrapolated other servers' clocks. They reversed commits while NTP slewed a clock, and in several partitions.
Every server called all others twice a second, so 130 idle servers used 8 cores, and one lossy leader delayed every acknowledgement.

**Choice.** A proposal with a randomized model took every timestamp from a majority of one row-less tablet. Its core is right and was built.
[timestamps.md](../../docs/internals/timestamps.md) describes the result, and [cost-of-the-timestamps.md](../results/cost-of-the-timestamps.md) has its cost. These options were rejected on paper:

| Option | Objection |
|---|---|
| The masters as the quorum | Their outage would stop all requests |
| Clock intervals with commit wait | A suspended machine reverses commits |
| The tablet's leader alone issues timestamps | It needs a lease or a round of its own, and its failure stops every tablet for an election |
| Stamp with the hybrid clock, read a majority before and write to one after | The simplest correct design, but each server fetches twice per request, and no client can fetch for several |

## What differs from the proposal

The model checked the proposal, not these changes. They rest on the arguments below and on the simulator.

| Proposed | Built | Reason |
|---|---|---|
| A leader must stamp within an issued tick, and fetches before it takes office | It stamps as low as it can, and no response shows an unissued timestamp | Raft stays synchronous and unchanged. Elections, repair, snapshot leases and the decisions of transactions go on without the timestamp tablet. Stamping within the tick only saves a fetch |
| The result is the highest clock of the lowest majority | Each vote has the clock before and after it | Voters that follow physical time never report equal clocks, so nearly every fetch would wait for all voters or a second round. Their intervals do overlap |
| Servers fetch twice a second, for the expiry of idle tablets | An idle server sends nothing | An entry's timestamp is at most 1 s behind its server's clock anyway |
| A commit fetches beside its prepares, and compares their epochs | It fetches before them | One more round trip without a sync or a lock, but prepares are then admitted like writes, and need no rule of their own |
| Read-only clients use a proxy | They fetch directly | Servers trust their fetch only for their own read, and voters bound their minimum |
| A read at a future timestamp waits until it is issued | Its server issues it, up to 500 ms ahead | The same order, and the limit of 0.4.0 |
| The masters give clients the route | Any tablet server does | No master is on the path, and the table handle is unchanged |
| Voters have a thread, connections, a clock and a file of their own; 50,000 fetches a second, and proxies above 100 servers | The server's event loop and durable clock; 25,000, and proxies above 64 | The clock and the log need no publication between threads, which the proposal itself listed as a trap. A majority hides one busy loop. The cost is that fetches queue behind other work when most voters are saturated |

A schema change or drop is reported by heartbeats, which cannot wait for a fetch. So the leading master issues the reported timestamps before it acknowledges the DDL.

| Option | Result |
|---|---|
| Stamp those entries within an issued tick, and retry further ahead after a read has closed a later one | Built first. The voters jump to the lead, every other fetch adds a tick, and the next read closes that. With 100 simulated readers of another table (70,000 reads/s), a column rename had not finished after 3 s, against 8 ms with the leases, and cluster time was 1.8 s ahead |
| Delay the server's reads during that fetch | Not built. Heartbeats, leases and followers' requests would still win against a slow fetch |
| The master issues them | Chosen. It costs one fetch per DDL. The catalog keeps the greatest timestamp of a drop, because a deleted replica does not report to the next leading master |

Votes wait for the durable clock upper bound, whose margin is 500 ms. With slower syncs on all of three simulated servers, an isolated write takes:

| Sync | With the leases | Built | With a fetch timeout of 5 s instead of 2 s |
|---|---|---|---|
| 0.4 s | 0.8 s | 1.6 to 1.7 s | 1.6 to 1.7 s |
| 1.2 s | 2.9 to 3.6 s | 12 to 24 s | 8.1 to 9.3 s |
| 2.5 s | Times out | Times out, from 2 s | Times out at 2 s |

The longer timeout was rejected, because it also delays every rejection by a server without a majority. [A margin that follows the sync time](../bugs/fixed/timestamps/slow-syncs-multiply-write-latency.md) was built later.

The snapshot quorum had three side jobs, which needed new homes: naming the leaders (now in scan responses), reporting overload (now a rejected scan),
and revealing a truncation to `get_latest_snapshot` (now one confirmation per table).

## Wrong guesses

- The gateway fence was checked when a request arrived. Once the fence travelled in fetches, a write's own fetch could bring it, and the write still went on.
  A leader's confirmation also counted as a check of the gateway, although it involves no fetch. Both were found before the first commit.
- A server without Raft peers and without masters knew no relay or proxy. The voters and the masters are now candidates too.
- A client whose known servers had all left never refreshed its routes, because the fetch preceded every call that would have failed.

## Unchanged

A point read took its snapshot just below its leader's first uncommitted entry. That was [a bug](../bugs/fixed/timestamps/later-snapshot-missed-a-commit.md).
