# Replacing a view by a query's result fails

**Found by** the independent review of the release of a dropped view's table before other DDL, which caused it.

**Symptom.** `DROP VIEW v` and then `CREATE TABLE v AS` or `CREATE MATERIALIZED VIEW v` in a block sometimes gave 40001 beside a writer of the view's table on the same gateway.

**Cause.** The second statement let that writer pass in case it needed the table's lock, but the commit was checked from `DROP VIEW`.

**Fix.** These statements and `CREATE TABLE` without a parent or foreign key keep the reservation, as `CREATE VIEW` does. Exempting only `CREATE TABLE AS` did not help. [Other ways to reuse the name](../../open/limits-of-table-locks.md) still release it.

**Cost.** Local writers of the table wait for such a statement, as those of other gateways do.

**Test.** `test_view_is_replaced_by_a_query_result_beside_a_local_writer` in `tests/sql/ddl/test_waiting_writers.py`.
