# A write error revealed a key that the role cannot read

**Found by:** The independent check of the catalog.

**Symptom:** `UPDATE ... SET visits = 1 / (visits - visits)` showed `Key (ssn)=(...)` to a role with only column grants
or a view.

**Cause:** `describe_key` checked no privilege.

**Fix:** PostgreSQL's rule: no detail under row security, or without `SELECT` on the table or on all key columns. The
role is that of the statement, since a `SECURITY DEFINER` function can cause its rows to be buffered.

**Test:** `test_error_shows_a_key_only_to_a_role_that_can_read_it` in `tests/sql/write/test_write_planning.py`.
