# UPDATE skipped a NOT VALID constraint

**Found by:** The independent check of commits.

**Symptom:** An update of another column of a violating row succeeded.

**Cause:** A constraint without an assigned column was assumed to hold.

**Fix:** `find_affected_check`, now the only place that decides it, assumes that only for a validated constraint with
immutable functions.

**Cost:** Updates of such tables evaluate the constraint, by compare-and-set if the tablets cannot.

**Test:** `test_write_enforces_a_check_that_was_not_validated` in `tests/sql/write/test_write_planning.py`.
