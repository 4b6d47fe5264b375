# An autocommit `setval` gives 40001 beside `ALTER TABLE` (open)

**Found by:** the independent review of the fixes to DDL.

**Symptom:** `SELECT setval('t_id_seq', max(id)) FROM t` fails with 40001 after 3 s if another gateway alters `t` meanwhile. It has no effect.

**Cause:** `setval` waits for the replay of that DDL, which waits for the statement's lock on `t`.

**Not fixed:** A retry would have to release the locks of the statement's plan, and plan it again. No code was tried.

**Test:** `tests/known_bugs/test_setval_conflicts_with_alter_table.py` is expected to fail.
