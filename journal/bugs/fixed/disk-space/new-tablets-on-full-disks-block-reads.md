# New tablets on full disks blocked reads

**Found by.** The independent check of the core.

**Symptom.** On full disks, `add_range_partition` made its table unreadable. After it or `CREATE TABLE`, `REPEATABLE READ` and backups of all tables timed out.

**Cause.** The change committed, no server could create its tablets, and reads must ask every tablet.

**Fix.** The masters refuse a new table or range if too few servers have space for a majority of a tablet. Skipping
such a tablet in reads would be wrong, because it may start and take writes at any moment. `DISK_FULL` is returned only after the next heartbeats.
An immediate error also hit changes just after space had returned (simulator seed 93000087). A retryable one, tried next, held the
gateway's DDL lock for 30 s, and so delayed `DROP TABLE`, as the independent check found.

**Second fix.** A disk that fills within the 0.5 s before the change is not yet reported, and `TRUNCATE` is never refused, since it frees space. A server that cannot
write a new replica's files now stores its descriptor in the preallocated file `unsaved-tablets`, and runs it from memory and the WAL's reserve until a flush succeeds.

| Rejected | Reason |
|---|---|
| Wait for fresh heartbeats before the change | It only shortens the interval |
| Delete a placeholder file to make room | The program that filled the disk takes that space |
| Put the descriptor into the replica's WAL record | It changes the WAL's format, and repeats a wide schema for each tablet in a reserve that elections need |

Such a replica had no checkpoint at first, so a full server could not be decommissioned after a truncation. The checkpoint at index 0 is now the descriptor.

**Cost.** 256 KiB of disk space on each server.

**Tests.** `a_table_or_range_whose_tablets_cannot_be_created_is_rejected` and `tablets_that_are_created_without_space_serve_reads_and_survive_restarts` in
`tests/scenario/master/full_disk_test.cc`; `test_a_table_that_is_created_as_the_disk_fills_blocks_no_read` in `tests/process/python/test_full_disks.py`.
