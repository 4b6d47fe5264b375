# `LIKE` of a partition omits the key and defaults

**Found by** the independent check of migrations.

**Symptom.** The copy stored duplicates and NULLs.

**Cause.** A partition is [a view](../../../design/partition-of.md). The view has no constraints.

**Fix.** The statement's text names the table instead, so 0.5.0 replays it too. Statements that 0.5.0 logged keep their effect.

**Test.** `test_defaults_and_definitions_match_postgresql` in `tests/sql/ddl/test_partitions_as_tables.py`.
