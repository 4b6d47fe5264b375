# One large entry of the DDL log stopped every gateway

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** Adding 300 columns to a table with a default of 1 MB failed with 54000, but was committed. No gateway could
read the entry of 300 MB, and so none started again.

**Cause:** The masters limited the request, and then copied the table's whole definition into the entry for each change.

**Fix:** Only a creation and the last change of each table keep the schema and rules (`master/catalog/definition_trimmer.h`).
That also applies when a master loads its catalog or replays its WAL, which repairs old logs as a limit would not. A
gateway takes a natively added column from the change itself.

All definitions together are limited to 120 MiB, which bounds an entry and the list of tables. The leader checks that
before it proposes, because a new refusal at apply time would change the result of old WAL entries.

**Test:** `tests/sql/ddl/test_ddl_log_size.py`, `tests/compatibility/test_stored_ddl_log.py` and
`src/master/catalog/catalog_test.cc`.
