# `nyala split` failed running queries

**Found by.** The independent checks of histories, of operations and of distributed queries.

**Symptom.** A query or a cursor that was open 3 s after `nyala split` got 40001, or lost its connection. So did those of other gateways after `CREATE INDEX`,
`VALIDATE CONSTRAINT` and every `SET (...)`.

**Cause.** Before DDL, `wait_for_table_users` waits for all holders of any lock on the table. A replay ends those for which it has waited 3 s, although its own lock did not conflict with theirs.

**Fix.** A replay waits only for the holders that conflict with the lock which PostgreSQL takes for the statement. The statement's own session still waits for all, which fails nobody.

**Cost.** None.

**Test.** `tests/sql/ddl/test_replay_beside_transactions.py`.
