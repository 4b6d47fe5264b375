# A table rewrite fails an autocommit insert on another gateway

**Found by** the independent check of everyday SQL.

**Symptom.** An `INSERT` that had waited for `ALTER COLUMN ... TYPE` failed with 40001.

**Cause.** A rewrite gives the relation a new table ID, and a missing table did not count as a stale plan.

**Fix.** It does for an autocommit write, which is planned again. After a real drop, that gives 42P01, as in PostgreSQL.

**Cost.** None.

**Test.** `test_autocommit_insert_waits_for_a_rewrite` in `tests/sql/ddl/test_locks_between_gateways.py`.
