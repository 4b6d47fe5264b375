# Bounded staleness

**Problem.** A query at the latest snapshot waits for the slowest of all servers: [82/419 ms at full size](../results/full-size-with-brownouts.md). Some users prefer an older answer to that wait.

**Decision.** `nyala.max_staleness` and `ScanOptions::max_staleness`, off by default, because they give up the order between sessions. They count for no target.

A fetch returns a timestamp above every write that was acknowledged before the fetch began, and so does any greater snapshot. Each client therefore keeps its recent fetches with their local start times,
and turns a bound in time into a least timestamp. No clock of another machine and no wall clock takes part. A stopped monotonic clock makes the answer older than the bound, but not inconsistent.

| Question | Chosen | Rejected |
|---|---|---|
| The age of a snapshot | The local time since the start of a fetch | The timestamp's physical part: cluster time stands still after an election, and follows the fastest clock |
| A view | Its last step. Each such scan shortens the feed's idle interval to a third of its bound | A round in the background after each hit: it would keep the rate of rounds that the setting should lower |
| The tablets | The newest snapshot that is 100 ms old, so that replicas have applied it, and at most 2 s. The client fetches in the background for 30 s after such a scan | The oldest within the bound: a scan reverts all writes since its snapshot |
| The session's own writes | No snapshot whose fetch began before the write ended | The commit timestamp: a write with an unknown outcome or a unique violation has none, and has observed rows |
| DDL | No snapshot whose fetch began before the session first saw the present catalog | The checks of historical reads, which reject the query. Without either, a role could read rows that were deleted before its grant |
| The gateway's fence | Each statement still confirms its catalog, by one fetch from the timestamp voters | Taking the old fetch as that confirmation: a revocation could then take effect late on an evicted gateway |
| A statement with several scans | One of the session's own recent fetches. A view reads a [private step](full-size-reads.md) to it, which waits for no write | The last step of one table's feed: the view has left it by the time the other tables are read |

The session of a gateway and its scan coordinator are different clients. The session passes a duration and a least timestamp, and the coordinator counts that duration from its later arrival.
