# A drop after its view's always fails

**Found by** the independent review of [the check of every drop in a block](replaced-column-loses-later-write.md), which caused it.

**Symptom.** `BEGIN; DROP VIEW v; DROP TABLE t; COMMIT` gave 40001 in every attempt while `t` had a writer, even on one gateway.

**Cause.** The drop was checked from the earliest lock of the table, also that of a view, which the table's direct writers may pass.

**Fix.** A view's lock counts only if a waiting write could succeed under the same name after the commit.

**Cost.** None.

**Test.** `test_drop_commits_after_a_write_that_follows_its_view` in `tests/sql/ddl/test_waiting_writers.py`.
