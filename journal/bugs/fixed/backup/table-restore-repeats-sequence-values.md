# Sequences of restored tables repeated values

**Found by.** The independent check of operations.

**How it showed.** Two tables that shared a sequence both returned 1001. A sequence returned the used value 1 if it had
been restarted, or created by an earlier restore, with no `nextval` since.

**Cause.** Each table created its sequences by itself, so the owner found its name taken by the copy of the other table.
The value of a restart was only in the gateways' label of the sequence, which no backup has.

**Fix.** The rules record that value. A restore positions a sequence beyond the values of all its tables, and gateways
create all owned sequences before any other rule. An owner that a later command restores uses the sequence that the
earlier command created.

**Cost.** A backup of version 0.3.0 still lacks the value of a restart. Its sequences continue beyond the stored rows.

**Test.** `tests/process/interchange/test_table_restore.py`.
