# An indirect copy with a commit per row brought back truncated rows

**Found by:** the second review of the fixes to DDL isolation.

**Symptom:** With `nyala.atomic_commit = off`, a transaction copied rows of a table into it through a temporary table or a
PL/pgSQL loop. Another gateway truncated the table, and the copies were then committed.

**Cause:** [A commit per row](../ddl/per-row-commit-ignores-concurrent-ddl.md) looked for a truncation only if a write
statement itself had read a table. An atomic commit does so after any read.

**Fix:** Both do so after any read.

**Cost:** Such a transaction takes one more snapshot, which needs every tablet of the tables that it writes. One without
reads does not.

**Test:** `test_indirect_copy_of_truncated_rows_does_not_commit` in `tests/sql/ddl/test_ddl_isolation.py`.
