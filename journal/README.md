# Journal

One file for each design decision: the problem, the options with their measurements, and the wrong guesses. The figures are those
of the commit at the time; [docs/results.md](../docs/results.md) has the current ones.

## Results and methods

- [The main job and its target](main-job.md)
- [The baseline](baseline.md)
- [Results of 0.2.0 on one machine](results-one-machine.md)
- [Earlier results on separate machines](results-scaling.md)
- [Results of 0.2.0 under sustained load](results-sustained-load.md)
- [Earlier figures of components and interfaces](results-components.md)
- [Runs on separate machines](separate-machines.md)
- [Runs that last minutes](long-run.md)
- [The whole-cluster simulator and its checker](simulation.md)
- [The history checker for real processes](history-checker.md)
- [The latency of a dashboard query on one machine](dense-latency.md)
- [Where a slow request's time went](slow-requests.md)

## Replication and time

- [Raft without per-group heartbeats](raft-without-heartbeats.md)
- [The shared WAL](wal-group-commit.md)
- [Row values that look like WAL headers](wal-framing.md)
- [The cost of a one-row log entry](one-row-entries.md)
- [Deferring the follower that no majority waits for](deferred-follower.md)
- [Snapshots without clock bounds](snapshots-without-clock-bounds.md)
- [The latest snapshot in one round, and closure in advance](quorum-snapshots.md)
- [Cluster time](cluster-time.md)
- [Several writes at one timestamp](equal-timestamps.md)
- [Retry records](retry-records.md)
- [The spike in `wide`](wal-maintenance.md)

## Failures and repair

- [Server identity and old disks](server-identity.md)
- [Where a failover spends its time](failover-stalls.md)
- [Broken links and slow name lookups](broken-links.md)
- [Leaving a lasting slow server](slow-servers.md)
- [Hedging early, and followers that are ready](early-hedging.md)
- [A resource error is not corruption](resource-errors.md)
- [What a server does without disk space](full-disks.md)
- [One pass over all tablets](catalog-reconciliation.md)
- [Copyset placement](copyset-placement.md)
- [Fixed against adaptive limits on copies](copy-throttling.md)
- [Resuming a copy after a restart](resumable-copies.md)

## Storage and memory

- [Updates overwrite pages, and history is undo](latest-value-pages.md)
- [Storage hot paths](storage-hot-paths.md)
- [Deferred writes, for data larger than memory](deferred-writes.md)
- [When tablets flush](flush-scheduling.md)
- [History: leases, and merges that retire their inputs](history-retention.md)
- [The size limit of a stored row](row-size-limit.md)
- [Enforcing the memory limit](memory-limit.md)
- [Page faults set the tail latency](page-faults.md)
- [Backpressure for backlogs and followers](backpressure.md)
- [The I/O layer](io-layer.md)
- [Secondary indexes](secondary-indexes.md)

## Scans

- [Expressions run on narrow vectors and row bitmaps](scan-kernels.md)
- [Scans wait for memory, not for arithmetic](scan-memory-access.md)
- [Groups: bitmaps, an array or a hash table](scan-grouping.md)
- [Threads per scan](scan-parallelism.md)
- [Scanning only what changed](scan-cache.md)
- [A top N of many groups](top-groups.md)
- [Queries under CPU overload](read-overload.md)
- [The client's requests: failure detection, ordering and the single-round read](client-requests.md)
- [Joins and many groups on the servers](exchange.md)

## Transactions

- [Atomic commits](atomic-commits.md)
- [Atomic commits in the gateway](sql-commits.md)
- [DDL in transactions](transactional-ddl.md)
- [One catalog on every gateway](gateway-fence.md)
- [Expressions over the stored row](row-programs.md)
- [What an idle transaction or cursor may cost](idle-snapshots.md)
- [Sequences](sequences.md)

## SQL

- [The SQL layer](sql-gateway.md)
- [The gateway's process and catalog](gateway-process.md)
- [The gateway's cost per read](gateway-read-costs.md)
- [The cost of a short request through the gateway](short-requests.md)
- [Writes through SQL](sql-writes.md)
- [CHECK constraints and defaults in native writes](sql-rules.md)
- [Pushdown that may fail](pushdown-fallback.md)
- [Division, variance, text functions, HAVING and duplicate join keys](wider-pushdown.md)
- [Aggregation in two levels](two-level-aggregation.md)
- [Percentiles, rankings, unions, JSON and large joins](analyst-pushdown.md)
- [No round trip per row](batched-lookups.md)
- [Import and restore](import-and-restore.md)
- [Queries as dashboard tools write them](dashboard-queries.md)
- [Errors of aggregation before a join](speculative-plans.md)
- [One set of connections per gateway](shared-connections.md)
