# Dropping a range failed a running backup

**Found by:** the independent check of operations.

**Symptom:** A retention job, a truncation or a dropped column or table ended `nyala backup` with an error.

**Cause:** A lease retains the history of tablets, but DDL deletes tablets and columns at once.

**Fix:** The backup restarts at a new snapshot. Tables with ranges, and those that have interrupted it, are saved first. DDL after a table is saved is harmless.

| Option | Result |
|---|---|
| Keep leased tablets after their drop | Their deletion is what stops clients with stale routes, so each would need a new fenced state. Not tried |
| Make DDL wait, as `pg_dump` does | A backup would stop all DDL of the gateway whose statement waits |

**Cost:** The repeated work. A backup [still fails](../../open/removed-rows-end-backups-and-change-scans.md) after 20 attempts, if such DDL recurs faster than its tables can be saved.

**Test:** `test_ddl_that_removes_rows_restarts_a_backup`.
