# An upsert through a filtered view showed and changed a hidden row

**Found by** reading the release notes of PostgreSQL 18.7 (CVE-2026-16237).

**Symptom.** A role with privileges only on a view `WHERE tenant_id = 1` read and took another tenant's row with `INSERT ... ON CONFLICT DO UPDATE ... RETURNING`.
With a version column, a plain `INSERT` and an insert by `MERGE` replaced that row too.

**Cause.** The rewriter applies a view's condition to scans. An insertion finds its row by the key.

**Fix.** The planner derives each written view's condition over the table's columns. The write node evaluates those on the existing row, the innermost first and before the statement's own condition,
and fails with 55000 as 18.7 does. The commit checks the columns that they have used. Such a statement is never blind. A partition needs no check, because its bounds follow from the key.

`MERGE` buffers its insertions without reading their keys, so with a version column it gives 0A000. So does a view whose subquery refers to the row, like such a subquery in `ON CONFLICT`.
Temporary tables keep the behavior of 18.6, because no other session can have rows in them.

The gateway discards the checks that the rewriter of 18.7 generates, which lack the plain `INSERT`. That was not run, because 18.7 is not packaged.

**Test.** `tests/sql/security/test_view_conflicts.py`.
