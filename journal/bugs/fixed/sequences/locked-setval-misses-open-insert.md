# `setval` under a table lock misses an open insert

**Found by** the independent check of the core.

**Symptom.** After `ALTER TABLE` without effect and `setval` to `max(id)`, an open `INSERT` of another gateway committed a greater ID, which the sequence then repeated.

**Cause.** The replay of `setval` takes no lock that conflicts with `nextval`, unless its transaction changes a table.

**Fix.** A read under a table lock counts too.

**Cost.** Such a commit waits up to 3 s for the open inserts of other gateways, which then fail.

**Test.** `test_setval_under_a_lock_excludes_an_open_insert` in `tests/sql/ddl/test_locks_between_gateways.py`.
