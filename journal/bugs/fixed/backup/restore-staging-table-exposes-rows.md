# A restore's staging table got default privileges

**Found by.** The independent check of the operator's tools.

**How it showed.** With `ALTER DEFAULT PRIVILEGES` in `public`, an unprivileged role read the rows of a table that was
being restored, and its `UPDATE` became part of it.

**Cause.** A staging table was an ordinary native table. Only the published table lost its default privileges.

**Fix.** Gateways revoke them from a staging table too, and enable row security without a policy. That also covers
`pg_read_all_data` and `GRANT ... ON ALL TABLES` during the restore. Hiding the table from SQL was rejected, because a
leftover could not be found or dropped there.

**Cost.** None.

**Test.** `test_only_superusers_can_use_a_staging_table` in `tests/process/interchange/test_table_restore.py`.
