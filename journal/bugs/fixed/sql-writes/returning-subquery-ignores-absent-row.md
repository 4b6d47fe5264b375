# A subquery in RETURNING ignored that the old row is absent

**Found by:** The independent check of commits.

**Symptom:** `INSERT INTO a_view ... RETURNING (SELECT old.kind)` gave the view's constant instead of NULL.

**Cause:** The search for references to the written row missed `ReturningExpr`.

**Fix:** It fails with 0A000, as the manual says of every subquery on the written row in `RETURNING`.

**Test:** `test_subquery_on_the_old_or_new_row_of_a_view_is_rejected` in `tests/sql/write/test_write_planning.py`.
