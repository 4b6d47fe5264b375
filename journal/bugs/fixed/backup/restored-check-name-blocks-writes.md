# A restored CHECK collided with a generated name

**Found by.** The independent check of the fixes to clients.

**How it showed.** A table with a CHECK named `t_label_not_null` refused all rows after its restore. Version 0.3.0 lost
the constraint instead.

**Cause.** The table is created first, and PostgreSQL gives that name to the NOT NULL constraint of the column.

**Fix.** That constraint is renamed.

**Cost.** None.

**Test.** `tests/process/interchange/test_table_restore.py`.
