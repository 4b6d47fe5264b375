# A drop of a partition and a table is not replayed

**Found by** the independent check of migrations.

**Symptom.** A table that the transaction then created was missing on other gateways.

**Cause.** A partition is [a view](../../../design/partition-of.md). The logged text still named the dropped partition.

**Fix.** The log gets a text of the remaining names. The replay ignores missing names in a list of tables, for the logs of 0.5.0.

**Test.** `test_drop_with_other_tables_and_like_are_replayed` in `tests/sql/ddl/test_partitions_as_tables.py`.
