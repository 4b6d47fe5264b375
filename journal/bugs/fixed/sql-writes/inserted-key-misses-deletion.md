# An inserted key did not protect a query while another row had it

**Found by.** The independent check of storage.

**How it showed.** Two sessions inserted the same row as a mutex. B committed its row before A's query, and deleted it
afterwards. A committed too, and overwrote B's update.

**Cause.** The commit looked for insertions after the query, but the key was known to be absent only at A's insert.

**Fix.** The check counts from the read of that insert. Looking the keys up at the query was rejected: it costs a read of
each, and needs history that a long statement may have outlived.

**Cost.** A use of the key between the insert and the query is a conflict too, where PostgreSQL would have waited.

**Test.** `test_a_key_that_another_row_had_at_the_query_conflicts` in `tests/sql/transaction/test_purged_keys.py`.
