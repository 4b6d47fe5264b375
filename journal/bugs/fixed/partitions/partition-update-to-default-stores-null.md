# An update of a partition to `DEFAULT` stores NULL

**Found by** the independent check of everyday SQL.

**Symptom.** The column's default was ignored.

**Cause.** A partition is [a view](../../../design/partition-of.md). The rewriter resolves defaults on the view, which had none.

**Fix.** Each column of the view has the stored default `DEFAULT`, which the rewriter passes on to the table. Copies of the defaults would not have served identity columns.

**Test.** `test_defaults_and_definitions_match_postgresql` in `tests/sql/ddl/test_partitions_as_tables.py`.
