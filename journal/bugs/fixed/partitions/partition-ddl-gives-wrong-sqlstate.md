# DDL of a partition gives 42809

**Found by** the independent check of everyday SQL.

**Symptom.** `CREATE INDEX`, `CREATE POLICY` and `COMMENT ON TABLE` failed so.

**Cause.** A partition is [a view](../../../design/partition-of.md). They require a table.

**Fix.** The comment goes to the view, and the others give 0A000.

**Test.** `test_only_and_own_definitions_are_rejected` in `tests/sql/ddl/test_partitions_as_tables.py`.
