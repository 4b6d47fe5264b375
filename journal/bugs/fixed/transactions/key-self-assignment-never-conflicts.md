# SET id = id did not write its row

**Found by:** The independent check of commits.

**Symptom:** As a substitute for `FOR UPDATE`, it lost a concurrent increment, and two `REPEATABLE READ` transactions
both committed it.

**Cause:** The row was counted, but got no operation, so no read of it was checked and its version stayed.

**Fix:** `make_row_rewrites` assigns a column to itself in a row program. A table of only key columns gets a deletion
and an insertion. Neither needs a new log format. `DO UPDATE ... WHERE false`, which also locks in PostgreSQL, now
buffers an operation that changes nothing, and is rewritten only if a query of other rows follows.

**Cost:** A real write per row.

**Test:** `test_read_of_a_locked_row_is_checked` and `test_key_self_assignment_conflicts_under_repeatable_read` in
`tests/sql/transaction/test_written_row_locks.py`.
