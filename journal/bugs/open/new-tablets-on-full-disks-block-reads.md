# New tablets on full disks blocked reads

**Found by.** A tester of the core.

**Symptom.** On full disks, `add_range_partition` made its table unreadable. After it or `CREATE TABLE`, `REPEATABLE READ` and backups of all tables timed out.

**Cause.** The change committed, no server could create its tablets, and reads must ask every tablet.

**Fix.** The masters refuse a new table or range if too few servers have space for a majority of a tablet. Skipping
such a tablet in reads would be wrong, because it may start and take writes at any moment. `DISK_FULL` is returned only after the next heartbeats.
An immediate error also hit changes just after space had returned (simulator seed 93000087). A retryable one, tried next, held the
gateway's DDL lock for 30 s, and so delayed `DROP TABLE`, as a tester found.

A disk that fills within the 0.5 s before the change is not yet reported, and `TRUNCATE` is never refused, since it frees space. Reads then
wait until space returns, or the new table or range is dropped. Waiting for fresh heartbeats before every such change would only shorten that time.
A complete fix needs a replica that runs without a file, which was not built.

**Cost.** None.

**Test.** `a_table_or_range_whose_tablets_cannot_be_created_is_rejected` in `tests/scenario/master/full_disk_test.cc`, and the expected failure
`test_a_table_that_is_created_as_the_disk_fills_blocks_no_read`.
