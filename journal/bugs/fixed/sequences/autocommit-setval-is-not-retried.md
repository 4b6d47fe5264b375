# An autocommit `setval` was not retried

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** Two clients that set different sequences on two gateways failed about half of their calls with 40001.

**Cause:** `setval` is DDL, but did not count as a function with side effects, and the DDL of a query was left to
PostgreSQL's commit, where nothing can retry.

**Fix:** A query commits its DDL inside its attempt. After a conflict, the rollback of the attempt's subtransaction
releases the DDL lock, so that the gateway can catch up.

**Test:** `tests/sql/ddl/test_ddl_in_queries.py`.
