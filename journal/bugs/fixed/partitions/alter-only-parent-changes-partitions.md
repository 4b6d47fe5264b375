# A change of only the parent reaches its partitions

**Found by** the independent check of everyday SQL.

**Symptom.** It dropped their columns and changed their defaults.

**Cause.** A partition is [a view](../../../design/partition-of.md). The table's definition is its partitions'.

**Fix.** 0A000 for the commands that PostgreSQL applies to partitions, except under the settings of a dump, which has `ONLY` in every key.

**Test.** `test_only_and_own_definitions_are_rejected` in `tests/sql/ddl/test_partitions_as_tables.py`.
