# A global index

**Problem.** A lookup of one tracking code probes every rowset of 3,000 tablets. It should ask one or two servers.

**Status.** Designed, not built. The local index was made cheaper instead ([indexed-rows.md](indexed-rows.md)). That suffices for 3 billion rows, and does not
for 1 TB per server. Only the figures of option C are measured. The others are calculated from the costs named beside them.

## What any design must pay

A row's tablet follows from its key, and its writer chooses the code. A snapshot at T must return every row with that code. So either the writer tells the code's
server before the row commits, or the reader learns from all servers that no such row has committed. **Only A therefore waits for just two servers.** The others can
remove a lookup's work on the other 58, but not the wait for them.

It is tempting to skip the fan-out when asynchronous hints find a row. That is wrong: Nyala enforces no `UNIQUE`, so a second row with that code may have committed after the hints' watermark.

## Options

`full` has 6,667 lookups a second, 12,500 inserts a second in 250 batches, and six gateways with 100 rounds a second each.

| | A. Hints that are durable before their row | B. Hints from the tablets' changes | C. Local indexes, in shared rounds |
|---|---|---|---|
| A lookup waits for | Two servers, one after the other | One, and then its round of all 60 | Its round of all 60 |
| Its latency, from the echo (p50/p99 ms) | About 9/15 | About 23/75 | About 19/71 |
| Server CPU for lookups, of 240 cores | 0.7, at 50 µs per point read | 0.7, and the feed | 12: each server takes 0.35 ms for each of 600 merged lookups a second |
| The same with 1 TB per server | 0.7 to 19, at 1.4 ms per cold read | The same | **Impossible:** 18,000 rowsets and 33 GB of index per server, so thousands of disk reads per value |
| The same with 600 servers | Unchanged | Unchanged, and the feed | Ten times as much |
| A write batch | Its 50 hints go to 34 servers first, so it waits for the slowest leader twice: p50 from 29 to about 55 ms, against a target of 20 | Unchanged | Unchanged |
| CPU for steady inserts | 1.1 cores, at 30 µs per random key and replica | The same | 0.01 |
| A load of 3 billion rows | 1,100 s of all cores at that cost, against a target of 120 s | Unchanged. The build follows, in sorted order | 10 s of all cores |
| Disk per row and replica | About 20 bytes | 27, with the local index | 7 |
| Writers | All must know the index. Those of 0.6.0 must be rejected, and so must row programs that compute the column | Any | Any |
| A failure of the index's servers | Stops the inserts | Lookups fall back to C | |
| Removing a hint | Must prove that no write is still in flight | One writer orders all changes | |

**Decision: B, with C as its fallback.** A breaks the write targets to gain a read latency that the dashboards' rounds need anyway, and that
[fast takeovers](../../docs/internals/replication.md#takeovers) address for all queries. A is the right mechanism for `UNIQUE`, whose writers must wait in any case: the hint becomes a participant of the row's transaction.

## Design of B

**Catalog.** `CREATE INDEX ... WITH (global = on)` creates the local index and a hidden *hint table*, gated on a new cluster version. Its key is the 64-bit hash of the value followed by the
row's key, and it is hash-partitioned by the first column. As an ordinary table it survives restarts, moves and splits. Hints name keys and not tablets, so a split of the indexed table changes none.
Backups omit it, and a restore builds it again. A rewrite of the table or of the column's type drops it, and starts a new build.

**State.** One row of the hint table, under a reserved hash, has the watermark W, the horizon H, the builder's epoch and the build's progress.

**Invariant.** A snapshot of the hint table with the state (W, H) has a hint for every value that a row had at any timestamp in [H, W] that the builder has chosen as a watermark. It may have further hints.

**Builder.** One gateway runs it, as it does an ingest job, and a [named consumer](change-consumers.md) holds its lease. Each of its transactions checks the epoch, which fences a predecessor.

1. The first build reads (value, key) at a leased snapshot W₀, one range of hashes at a time, and loads each range in key order. It then records that range. `nyala.indexes` shows the share of finished ranges. A restart repeats at most one.
2. About once a second it reads the changes in (W, W′], upserts their hints, and then sets W′. A change scan needs a new selection for that, which returns only inserts and rows whose indexed cell has changed. `Slot::updated_at` excludes the other blocks.
3. Rarely, it deletes the hints that no row has at W or at any later watermark. It first sets H to W. It is the only writer, so no insertion can overtake a deletion.

**Lookup at T.** The gateway caches (W, H) with the snapshot S at which it read them, and requires H ≤ W ≤ T.

1. It reads the value's hints at S. Any replica serves that without a wait, because S is in the past. More than 64 hints mean a frequent value, which takes path C.
2. It adds the keys that have got the value in (W, T]. The table's change feed delivers those in every round: 12,500 rows or 0.3 MB a second per gateway, kept in a hash table until W passes them.
3. It reads those keys at T, with the query's whole filter and the policies. That verifies each hint, so a stale one costs a read and never changes an answer.

A gateway without a complete feed since W replaces step 2 by path C with `changed_since = W`. A server then probes only the rowsets whose summaries have a later append or update of the column, which is one per tablet.
Path C serves the rest: T below W, an unfinished build, and transactions with pending writes. Stale caches are safe, because S, W and H belong together.

**Tests.** The simulator's history check compares each lookup with a scan at the same snapshot, under builder crashes, splits of both tables, and values that move between rows and return.

## Wrong guess

The hints seemed to be the way to the portal's rate. With 200 rowsets per server, the local probes take 5% of the servers' CPU time. Table size is what requires them.
