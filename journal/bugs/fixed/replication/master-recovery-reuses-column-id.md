# Recovered masters reused a column ID

**Found by.** The independent check of the operator's tools.

**Symptom.** The survivor had missed `ADD COLUMN note text`. A later `ADD COLUMN weight bigint` showed the bytes of `note`, and an
update of it crashed the tablet servers at every start.

**Cause.** The recovery skipped table and tablet IDs, but not schema versions. Any change brought the masters' version up to the
tablets', with another schema.

**Fix.** The recovery reserves a range of versions in each table, which later changes skip. A tablet that reports one of them has a
lost change. It returns to the survivor's definition if its stored values are valid for that, as after a missed added column, rename or
`setval`. After a missed `DROP COLUMN` or `DROP NOT NULL` it stays unusable, and `nyala status` names the table.

Column IDs cannot be skipped too, because they are PostgreSQL's attribute numbers, of which there are 1,600. So a table with a lost
change refuses `ADD COLUMN` until it is truncated.

**Cost.** That refusal.

**Test.** `test_missed_column_changes_are_reverted_or_leave_the_table_unusable` in `tests/process/cluster/test_recovered_catalog.py`.
