# An autocommit `setval` gave 40001 beside `ALTER TABLE`

**Found by** the independent review of the fixes to DDL.

**Symptom.** `SELECT setval('t_id_seq', max(id)) FROM t` failed with 40001 after 3 s if another gateway altered `t` meanwhile.

**Cause.** `setval` waits for the replay of that DDL, which waits for the statement's lock on `t`.

**Fix.** An autocommit statement that would wait for a replay which it blocks ends its attempt. It releases the locks of its plan, lets that entry pass, and is planned again.
The first version did not wait for the entry, and a prepared statement then took its lock again before the replay did.

The random DDL test then got XX000 from a retry whose sequence had been dropped. `setval` now locks the sequence first, and gives 42P01.

The former expected-failure test kept the statement paused until `ALTER TABLE` had returned, so any query would have got 40001 in it. The new one resumes it once the replay waits.

**Cost.** None. A statement whose result columns have changed still gets 40001.

**Test.** `test_setval_is_retried_after_alter_table` in `tests/sql/ddl/test_setval.py`.
