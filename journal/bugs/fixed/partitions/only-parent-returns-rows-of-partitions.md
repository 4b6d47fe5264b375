# `ONLY` returns the rows of partitions

**Found by** the independent check of documented differences.

**Symptom.** PostgreSQL returns none.

**Cause.** A partition is [a view](../../../design/partition-of.md). The table holds them.

**Fix.** 0A000, except for internal copies and `pg_dump --inserts`. An empty result would have made tools that skip views copy nothing.

**Test.** `test_only_and_own_definitions_are_rejected` in `tests/sql/ddl/test_partitions_as_tables.py`.
