# A cutover that caught up with a change scan lost a write

**Found by** the independent check of the core.

**Symptom.** A transaction applied the last batch of a table to its copy with `nyala.read_changes`, dropped the table and renamed the copy. A write that another gateway had made after the scan was lost,
also if the transaction had locked the table first. So it was with a copy at a `nyala.snapshot_timestamp` that the transaction had just taken.

**Cause.** Only the scans at the latest snapshot were recorded for the commit's check of the tablets.

**Fix.** A change scan is a read at `until`, and it and `open_change_batch` make the writers of a locked table wait. An `until` from before the transaction counts too, because a retry gets the same batch.
It then does not count for other tables: a repeated batch into a truncated staging table would have failed for good.

A scan at `nyala.snapshot_timestamp` counts if the snapshot is from after the transaction's start, which is the latest timestamp minus the transaction's age.
Counting an earlier one would have rejected the replacement of a table by its earlier state. Such a scan makes no writer wait.

`COPY TO`, distributed queries, lookup caches and read-ahead already recorded their scans. The other direct scans return no rows to the user, or only tombstones.

**Cost.** One more timestamp request in a transaction with DDL and such a scan, or with a write statement under `nyala.snapshot_timestamp`.
A transaction that locks a table, for example with `REFERENCES`, and reads its changes gets 40001 if it was written after `until`.

**Test.** `tests/sql/ddl/test_cutover_at_chosen_snapshot.py`.
