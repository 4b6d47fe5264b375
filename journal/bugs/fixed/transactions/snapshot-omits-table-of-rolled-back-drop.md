# A snapshot omitted a table whose drop was rolled back

**How it showed.** A `REPEATABLE READ` transaction dropped a table in a savepoint, ran its first query and rolled the savepoint back.
Reading the table then gave 40001 in every retry. A rewrite by `ALTER TABLE` also drops the cluster's table.

**Cause.** The snapshot covered only the tables of the local catalog at that query.

**Fix.** It also covers the tables that the transaction has dropped. Taking it at the first DDL statement, as PostgreSQL does, would
have made such DDL wait for unrelated tables.

**Test.** `tests/sql/ddl/test_rolled_back_ddl_snapshots.py`.
