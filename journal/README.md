# Journal

Each file records a problem, the options with their numbers, and what failed. It describes the code
of its time; [the manual](../docs/README.md) describes the present product.

## Design decisions

- [600 servers and 30,000 tablets](design/600-servers.md)
- [Views instead of corrected cache entries](design/aggregate-views.md)
- [Percentiles, rankings, unions, JSON and large joins](design/analyst-pushdown.md)
- [Blind updates without marks](design/announced-keys.md)
- [Atomic commits](design/atomic-commits.md)
- [Loads as attached files](design/attached-files.md)
- [Heavy queries beside dashboards: memory and links](design/background-transfers.md)
- [Backpressure for backlogs and followers](design/backpressure.md)
- [Balancing by bytes, free space and write rate](design/balancing-by-size.md)
- [No round trip per row](design/batched-lookups.md)
- [A benchmark that shows the slowest machine](design/benchmark-of-slow-machines.md)
- [Broken links and slow name lookups](design/broken-links.md)
- [Leaving a machine during its brownout](design/brownouts.md)
- [The bulk writer](design/bulk-writer.md)
- [Catalog checkpoints](design/catalog-checkpoints.md)
- [One pass over all tablets](design/catalog-reconciliation.md)
- [Named consumers of changes](design/change-consumers.md)
- [Scans of the changes between two timestamps](design/change-scans.md)
- [The cost of a commit over 1,000 tablets](design/cheap-commit-entries.md)
- [The client's requests: failure detection, ordering and the single-round read](design/client-requests.md)
- [Views in the client instead of the servers](design/client-views.md)
- [Cluster time](design/cluster-time.md)
- [A cluster version and rolling upgrades](design/cluster-version.md)
- [Clustered copies](design/clustered-copies.md)
- [The cold profile at its real size](design/cold-at-full-size.md)
- [Reads of data that is not in memory](design/cold-reads.md)
- [Fixed against adaptive limits on copies](design/copy-throttling.md)
- [Copyset placement](design/copyset-placement.md)
- [Deferring the follower that no majority waits for](design/deferred-follower.md)
- [Snapshots below the writes in flight](design/deferred-issue.md)
- [Deferred writes, for data larger than memory](design/deferred-writes.md)
- [Direct reads beside the kernel's cache](design/direct-reads.md)
- [Hedging early, and followers that are ready](design/early-hedging.md)
- [Lookups in encoded pages](design/encoded-lookups.md)
- [Several writes at one timestamp](design/equal-timestamps.md)
- [Recovery of the masters as one explicit step](design/explicit-recovery.md)
- [Where a failover spends its time](design/failover-stalls.md)
- [One fence record, and the life of the timestamp tablet](design/fence-record.md)
- [Timestamp fetches beside a slow voter](design/fetch-latency.md)
- [Few peers, and few packets between them](design/few-peers.md)
- [Resuming without lost voters or a missing machine](design/fewer-operator-steps.md)
- [When tablets flush](design/flush-scheduling.md)
- [What a server does without disk space](design/full-disks.md)
- [Cold lookups and feedback loops at full size](design/full-size-reads.md)
- [One catalog on every gateway](design/gateway-fence.md)
- [The gateway's dispatchers and contexts](design/gateway-hooks-and-contexts.md)
- [Watching and draining gateways](design/gateway-monitoring.md)
- [The gateway's process and catalog](design/gateway-process.md)
- [The gateway's CPU time per query](design/gateway-query-costs.md)
- [The gateway's cost per read](design/gateway-read-costs.md)
- [The threads of a gateway's scans](design/gateway-threads.md)
- [A global index](design/global-index.md)
- [One governor for all heavy work](design/heavy-work-governor.md)
- [A rejected prepare holds its work](design/held-rejections.md)
- [The catalog of a historical read](design/historical-reads.md)
- [The history checker for real processes](design/history-checker.md)
- [History: leases, and merges that retire their inputs](design/history-retention.md)
- [Hot counters](design/hot-counters.md)
- [A data disk that hangs](design/hung-disks.md)
- [What an idle transaction or cursor may cost](design/idle-snapshots.md)
- [Import and restore](design/import-and-restore.md)
- [Duplicate keys in an import](design/import-duplicate-keys.md)
- [The records of imports without a key](design/import-records.md)
- [Incremental backups](design/incremental-backups.md)
- [Row numbers in secondary indexes](design/indexed-rows.md)
- [Following a PostgreSQL publication](design/ingest-postgres.md)
- [Ingesting a stream exactly once](design/ingest.md)
- [The I/O layer](design/io-layer.md)
- [Isolation, memory and early ends of distributed queries](design/isolation-and-limits-of-queries.md)
- [Cheaper lookups of scattered writes](design/key-location-cache.md)
- [Large partial results](design/large-partial-results.md)
- [Updates overwrite pages, and history is undo](design/latest-value-pages.md)
- [A query by key marks its rows before its snapshot](design/marks-before-snapshots.md)
- [Bounded staleness](design/max-staleness.md)
- [Enforcing the memory limit](design/memory-limit.md)
- [MERGE, updates of a key and writes in WITH](design/merge-and-writes-in-with.md)
- [Merging one-row statements of a gateway](design/merged-statements.md)
- [A minimum commit time in each prepare](design/minimum-commit-time.md)
- [Caching the blocks in which a moving bound lies](design/moving-bounds.md)
- [Scans of minute-old snapshots](design/old-snapshots.md)
- [One commit for a driver's batch](design/one-commit-per-batch.md)
- [Committing in one durable round](design/one-round-commit.md)
- [The cost of a one-row log entry](design/one-row-entries.md)
- [Opening a cluster version](design/opening-a-cluster-version.md)
- [Which outages one ordinary fault causes](design/outage-triage.md)
- [Overload control in the client](design/overload-control.md)
- [Page faults set the tail latency](design/page-faults.md)
- [Pageable metadata](design/pageable-metadata.md)
- [PARTITION OF](design/partition-of.md)
- [Requests that pass a large commit](design/passing-large-commits.md)
- [Driver batches of one-row statements](design/pipelined-writes.md)
- [Misplaced tablets, and the capacity of a copy's target](design/placement-repair.md)
- [Translating PostgreSQL's plans into distributed queries](design/plan-translation.md)
- [The portal's load on one server](design/portal-loads.md)
- [The portal's warm-up and overload](design/portal-warm-up-and-overload.md)
- [Pushdown that may fail](design/pushdown-fallback.md)
- [Private libraries for the Python module](design/python-library-isolation.md)
- [The CPU time of a query, and its isolation](design/query-capacity.md)
- [The query history](design/query-history.md)
- [The operators of distributed queries](design/query-operators.md)
- [Stages of distributed queries](design/query-stages.md)
- [CREATE TABLE AS and materialized views](design/query-tables.md)
- [The latest snapshot in one round, and closure in advance](design/quorum-snapshots.md)
- [Raft without per-group heartbeats](design/raft-without-heartbeats.md)
- [Scans that share a saturated disk](design/read-limiter.md)
- [Queries under CPU overload](design/read-overload.md)
- [PostgreSQL's locks on the other gateways](design/remote-locks.md)
- [Repair beside other delays, and a server's return](design/repair-and-return.md)
- [Late copies and repeated deletions from Kafka](design/repeated-deletions.md)
- [A resource error is not corruption](design/resource-errors.md)
- [Resource groups](design/resource-groups.md)
- [Responses in parts](design/response-parts.md)
- [Resuming a copy after a restart](design/resumable-copies.md)
- [Automatic ranges and retention](design/retention.md)
- [Retry records](design/retry-records.md)
- [Expressions over the stored row](design/row-programs.md)
- [The size limit of a stored row](design/row-size-limit.md)
- [Correcting cached aggregates from the undo log](design/scan-cache-corrections.md)
- [Scanning only what changed](design/scan-cache.md)
- [Groups: bitmaps, an array or a hash table](design/scan-grouping.md)
- [Expressions run on narrow vectors and row bitmaps](design/scan-kernels.md)
- [Scans wait for memory, not for arithmetic](design/scan-memory-access.md)
- [Threads per scan](design/scan-parallelism.md)
- [Secondary indexes](design/secondary-indexes.md)
- [The security fixes of PostgreSQL 18.7 on a gateway with 18.6](design/security-fixes-of-postgresql.md)
- [Sequences](design/sequences.md)
- [One condition per server, for leaders and clients](design/server-conditions.md)
- [Server identity and old disks](design/server-identity.md)
- [Several disks in one tablet server](design/several-disks.md)
- [One shared client per gateway](design/shared-client.md)
- [Scan coordinators and shared rounds](design/shared-rounds.md)
- [Views that recover: wide margins and shared builds](design/shared-view-builds.md)
- [The cost of a short request through the gateway](design/short-requests.md)
- [One mechanism for a server that does not answer](design/silent-servers.md)
- [The whole-cluster simulator and its checker](design/simulation.md)
- [Leaving a lasting slow server](design/slow-servers.md)
- [Small tables](design/small-tables.md)
- [Snapshots without clock bounds](design/snapshots-without-clock-bounds.md)
- [Atomic commits in the gateway](design/sql-commits.md)
- [The SQL layer](design/sql-gateway.md)
- [CHECK constraints and defaults in native writes](design/sql-rules.md)
- [Writes through SQL](design/sql-writes.md)
- [A server's own load is no slowness](design/stable-server-conditions.md)
- [Admission of statements in a gateway](design/statement-admission.md)
- [Storage hot paths](design/storage-hot-paths.md)
- [Permanent IDs and storage generations](design/table-identity.md)
- [Type changes, NOT NULL, validated checks and backfills](design/table-migrations.md)
- [Tables without a primary key, table rewrites and dumps](design/tables-without-primary-key.md)
- [Splitting tablets online](design/tablet-splits.md)
- [Taking over from a stalled leader](design/takeovers.md)
- [Time buckets and the choice of a distributed query](design/time-bucket-estimates.md)
- [Timestamps from the majority of one tablet](design/timestamp-tablet.md)
- [Testing the timestamp protocol](design/timestamp-tests.md)
- [A top N of many groups](design/top-groups.md)
- [DDL in transactions](design/transactional-ddl.md)
- [Aggregation in two levels](design/two-level-aggregation.md)
- [Numerics, intervals, enums, domains and arrays](design/types-stored-as-text.md)
- [The uncached scan rate](design/uncached-scan-rate.md)
- [Version columns and tombstones](design/version-columns.md)
- [Views in the hard cases](design/view-upkeep.md)
- [Row values that look like WAL headers](design/wal-framing.md)
- [The shared WAL](design/wal-group-commit.md)
- [Division, variance, text functions, HAVING and duplicate join keys](design/wider-pushdown.md)
- [Work permits](design/work-permits.md)
- [Write amplification of scattered updates](design/write-amplification.md)
- [Write runs, for updates all over a terabyte](design/write-runs.md)

## Results

- [The baseline](results/baseline.md)
- [Checks of 0.4.0](results/checks-of-0.4.0.md)
- [Checks of 0.5.0](results/checks-of-0.5.0.md)
- [Checks of 0.6.0](results/checks-of-0.6.0.md)
- [What the fixes of 0.6.0 cost](results/cost-of-0.6.0.md)
- [What the fixes after 0.3.0 cost](results/cost-of-the-fixes.md)
- [What the timestamp tablet costs](results/cost-of-the-timestamps.md)
- [Where the time goes at full size (0.6.0, 95cee1be)](results/full-size-of-0.6.0.md)
- [The main job at full size, with fast leader placement](results/full-size-with-brownouts.md)
- [The main job at full size, with snapshots below the writes in flight](results/full-size-with-deferred-issue.md)
- [The main job at full size, with a share of the threads for rounds](results/full-size-with-shared-threads.md)
- [The main job at full size, with takeovers and client views](results/full-size-with-views.md)
- [Generated comparisons for the kinds of bug that 0.5.0 had](results/generated-comparisons.md)
- [Histories with splits, indexes and several disks](results/histories-with-splits-and-indexes.md)
- [Histories with views, consumers and version columns](results/histories-with-views-and-changes.md)
- [Interfaces and components, up to 0.3.0](results/interfaces-and-components.md)
- [Runs that last minutes](results/long-run.md)
- [The main job and its target](results/main-job.md)
- [The main job on one machine, with 0.2.0](results/one-machine.md)
- [Review of shared counters, the bulk writer and upserts through views](results/review-of-counters-and-loads.md)
- [Review of changed fault tests](results/review-of-fault-tests.md)
- [Review of row numbers in indexes, provisional tombstones, kernels, the upgrade barrier and imports](results/review-of-indexes-and-tombstones.md)
- [Review of takeovers](results/review-of-takeovers.md)
- [Review of the promises of 0.3.0](results/review-of-the-promises.md)
- [Review of the read path](results/review-of-the-read-path.md)
- [Scaling, repair and TLS, with 0.2.0 and 0.3.0](results/scaling.md)
- [Runs on separate machines](results/separate-machines.md)
- [Sixty machines](results/sixty-machines.md)
- [The speed of 0.5.0 against 0.4.0](results/speed-of-0.5.0.md)
- [What the slowest of 60 machines costs](results/stalls-of-shared-machines.md)
- [Sustained load, with 0.2.0](results/sustained-load.md)
- [Twelve machines](results/twelve-machines.md)
- [Upgrade and packages of 0.5.0](results/upgrade-and-packages-of-0.5.0.md)
- [Where the time of the main job goes](results/where-the-time-goes.md)

## Open bugs

- [The check of access races with changes of roles](bugs/open/access-check-has-races.md)
- [A statement of 0.3.0's DDL log with a backslash replays with another value](bugs/open/backslash-replays-with-other-value.md)
- [A change scan misses the rows that the reader's own settings have hidden or shown](bugs/open/change-scan-ignores-reader-settings.md)
- [A native commit beside a rewrite can have an unknown outcome (open)](bugs/open/commit-beside-rewrite-is-unknown.md)
- [A plain insert counts a row that a concurrent higher version then outdates](bugs/open/count-precedes-higher-version.md)
- [The DDL log never shrinks (partly open)](bugs/open/ddl-log-never-shrinks.md)
- [Remaining differences from PostgreSQL (open)](bugs/open/differences-from-postgresql.md)
- [A drop frees no space while another participant is stalled](bugs/open/drop-waits-for-disk-space.md)
- [A dump can have a range without its partition (open)](bugs/open/dump-has-later-range.md)
- [An error at Sync breaks psycopg's pipeline (narrowed)](bugs/open/error-at-sync-breaks-psycopg-pipeline.md)
- [A former identity kept the masters from starting after a power loss](bugs/open/former-identity-blocks-masters-after-power-loss.md)
- [A full copy-on-write disk stops a server's reads (open)](bugs/open/full-copy-on-write-disk-stops-reads.md)
- [The loads of slices saturate the slowest server at full size (open)](bugs/open/full-size-overload.md)
- [Heavy work still misses its targets (open)](bugs/open/heavy-work-misses-its-targets.md)
- [Updates of hot rows timed out with hundreds of sessions (narrowed)](bugs/open/hot-rows-time-out-with-many-sessions.md)
- [Concurrent writes of the largest rows exceed the least memory limit](bugs/open/largest-rows-exceed-memory-limit.md)
- [Limits of disk checks that remain](bugs/open/limits-of-disk-checks.md)
- [Full disks can still block reads](bugs/open/limits-of-full-disks.md)
- [Limits of splits](bugs/open/limits-of-splits.md)
- [Limits of table locks between gateways (open)](bugs/open/limits-of-table-locks.md)
- [A majority of the timestamp voters keeps serving after it was declared lost](bugs/open/lost-majority-keeps-running.md)
- [One owner can delay another's DDL (open)](bugs/open/owner-delays-other-ddl.md)
- [A partition is still a view for pg_restore and the parser](bugs/open/partition-is-a-view.md)
- [Prepared work waits for an unavailable participant](bugs/open/prepared-work-waits-for-lost-participant.md)
- [A distributed query repeats all its stages for one stale route (open)](bugs/open/query-repeats-stages-for-stale-route.md)
- [Dropping a range ends backups and change scans](bugs/open/removed-rows-end-backups-and-change-scans.md)
- [A large resend is unknown after its ranges got other bounds](bugs/open/resend-across-other-bounds-is-unknown.md)
- [A table without a key that is restored alone declares its range column NOT NULL (open)](bugs/open/restored-range-column-is-not-null.md)
- [A handle fails after another table has passed through the same temporary name (open)](bugs/open/shared-temporary-name-rejects-handle.md)
- [Two tests each failed once on an overloaded machine (open)](bugs/open/tests-fail-on-overloaded-machine.md)
- [A title directly above a CSV table of only text names the columns](bugs/open/title-above-text-names-columns.md)
- [A floating-point total differs from the sum of its only group](bugs/open/total-differs-from-only-group.md)
- [Unexplained stalls and a ceiling of queries](bugs/open/unexplained-stalls.md)
- [An error that only Nyala raises undoes a backward `setval` (open)](bugs/open/unsupported-statement-undoes-backward-setval.md)
- [Some simulator seeds end with an error that their faults do not excuse](bugs/open/untraced-errors-in-seeds.md)
- [After an upgrade, a producer's resend has an unknown outcome](bugs/open/upgrade-fails-producer-resend.md)
- [A copy with a version column omits a restored row](bugs/open/versioned-copy-omits-restored-row.md)
- [A write ignores another block's upsert that has returned](bugs/open/write-ignores-returned-upsert.md)
- [A write with a short timeout fails across a broken link and a truncation (open)](bugs/open/write-times-out-across-broken-link-and-truncate.md)
- [A write with a short timeout fails while its tablet moves across a broken link (open)](bugs/open/write-times-out-during-moves.md)
- [A write with a short timeout fails during repeated splits (open)](bugs/open/write-times-out-during-repeated-splits.md)
- [A native write failed after its range was replaced (narrowed)](bugs/open/write-to-replaced-range-fails.md)

## Fixed bugs

[backup](bugs/fixed/backup), [ddl](bugs/fixed/ddl), [disk-space](bugs/fixed/disk-space), [import-export](bugs/fixed/import-export), [ingest](bugs/fixed/ingest), [memory](bugs/fixed/memory), [operations](bugs/fixed/operations), [partitions](bugs/fixed/partitions), [privileges](bugs/fixed/privileges), [producers](bugs/fixed/producers), [python](bugs/fixed/python), [queries](bugs/fixed/queries), [replication](bugs/fixed/replication), [sequences](bugs/fixed/sequences), [simulator](bugs/fixed/simulator), [splits](bugs/fixed/splits), [sql-writes](bugs/fixed/sql-writes), [table-changes](bugs/fixed/table-changes), [timestamps](bugs/fixed/timestamps), [transactions](bugs/fixed/transactions), [upgrade](bugs/fixed/upgrade).
