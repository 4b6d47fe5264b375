# Incremental backups

**Problem.** A backup was one full copy, through one scan per table, to a local directory. Two minutes after a bad `DELETE`, only that copy could undo it, and a restore could not stand beside the live table.

## Decisions

| Decision | Rejected | Reason |
|---|---|---|
| A point has the [net changes](change-scans.md) since the previous one | Shipping the Raft logs | They hold operations, not results, and are trimmed within minutes. The price is that only points can be restored, not the instants between them |
| Parquet rows | Copies of the replicas' files | Compactions rewrite unchanged rows, and such a backup would tie a restore to the storage format and the tablets' bounds |
| One [consumer](change-consumers.md) per table, whose batches end at a chosen snapshot | Bare leases | A recovery invalidates a consumer. With a lease, a base could keep rows that the cluster has lost. An open batch also holds the snapshot of an interrupted point |
| A restore reads the newest object first, and writes each key once | Applying the objects in order | A version column skips a row whose version fell after its tombstone had expired, because the replayed deletion leaves a new tombstone. Each row is also written only once |
| Parquet field IDs | A new base after each change of columns | Adding a column to 20 TB would cost a base |
| Storage generations show the removed ranges, and the change scan ignores them | A new base after each range drop | Daily retention would have made every daily backup full |
| After the drop of an unsaved range, column or table, the rest is saved as an *intermediate* manifest, and the next point adds the changes | Starting again; keeping dropped tablets | A base that takes longer than the interval of a [retention](retention.md) would never finish. The next point hides the removed ranges anyway, so their missing rows do not matter |
| A manifest lists a table's recent objects, and refers to an object with the older ones | A link to the previous manifest | An expiry would have to keep manifests that cannot be restored. A restore would make one request per point |
| One `PROGRESS` object, replaced at most each second | A receipt per part | A continuous backup would double its requests |
| Random names below `point-SNAPSHOT/` | A lock or a conditional write | Arrow has neither for S3. Two writers now waste work, and damage nothing |
| The first local point keeps the names of 0.6.0 | One layout | The manual promised `MANIFEST` and `table-N.parquet`, and 0.6.0 must restore a backup from before the finalization |
| A new base once the changes exceed the old one | A fixed schedule | A static table never needs one |
| A continuous backup spreads that base over its points, each part at its point's snapshot | One snapshot, saved in the background | No point waits for a whole base, and no further lease or thread is needed. The restore is unchanged: every key that differs between those snapshots is in the changes, which override the base |

Each incremental point also stores the table's `count(*)`, which the restore compares. It would reveal most lost changes, although not a lost update.

## What went wrong

- A test expected an upload with a wrong secret key to fail. MinIO 2025.01.20 stored such objects of less than 10 MB, also from pyarrow. The test now uses an unknown access key.
- The destructor of Arrow's upload completes it, so a failed export would have replaced an object by a part of the rows. `OutputFile` aborts it.
- `SET NOT NULL` rewrites a table, so it gives a new base.

## What remains

| Missing | A way |
|---|---|
| Restores between two points | A scan of every version with its commit timestamp. The undo log has them for `history_window`, which exceeds the interval of a continuous backup. The objects would gain one column |
| Servers that write their own objects | A `BackupProgress.Part` is self-contained, and yields only descriptions of objects. The servers do not link Arrow, whose 130 libraries cost 50 ms at each start and allocate outside the memory limit. So a worker process beside each server could run `save_part` |
| A filter and parallel files in `nyala export` | `divide_table` and `run_parallel_tasks` |
| Consumers and snapshots that survive a range drop | `ScanOptions::ignores_removed_ranges` already reads the other ranges. A consumer's record would keep the generations at both ends of its batch, and report their difference as removed ranges. That must be opt-in, since an existing consumer would silently keep the rows. A whole truncation needs a batch from 0, because its new tablets may have been filled before the batch's start. Snapshots of the dropped rows themselves need [tablets that outlive their drop](../bugs/open/removed-rows-end-backups-and-change-scans.md) |
