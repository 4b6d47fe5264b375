# A migration with a renamed column always fails

**Found by** the independent review of [the fix for replaced columns](replaced-column-loses-later-write.md), which caused it.

**Symptom.** A block with `RENAME COLUMN`, any other DDL, and then `ADD COLUMN` of the former name or `TRUNCATE` gave 40001 in every attempt beside a writer of another gateway.

**Cause.** The rename's reservation ended at the next DDL statement unless that reused the name, but the commit was checked from the rename.

**Fix.** The reservation lasts until the transaction ends, as PostgreSQL's lock does.

**Cost.** The table's writers, native ones too, wait for the whole rest of such a block.

**Test.** `test_migration_commits_beside_writer` in `tests/sql/ddl/test_waiting_writers.py`.
