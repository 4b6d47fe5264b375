# A tablet server that has missed a rewrite is no survivor of the table

**Found by.** The audit of deletions, after the second independent check of the operator's tools had once seen 447 of 1,000 old rows after `nyala recover` during a rewrite.

**Symptom.** One of three tablet servers is down while a table is rewritten. The other two lose their disks. The first returns with all rows in the old tablets, and deletes them. `nyala recover` finds no replica of the table.

**Cause.** A rewrite is a write of every row to new tablets, which the survivor has missed. The old tablets are dropped once a majority has closed them.

**Considered, and not built.** Keeping the old tablets, as [the parent of a split](../fixed/replication/survivor-of-missed-split-is-deleted.md) is kept, restores nothing by itself: they are closed, and the catalog and
the gateways have the new definition, for which only the lost statement could convert the rows. They would have to be reopened as a separate table. Waiting for every replica would stop migrations while a server is down.

**Test.** `tests/known_bugs/test_survivor_of_missed_rewrite_has_no_rows.py`.
