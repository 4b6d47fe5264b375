# An UPDATE in an autocommit function reported no row after a conflict

**Found by.** The independent check of the fixes.

**How it showed.** P0002, or a handler's writes committed.

**Cause.** The row was skipped, with a check that would fail the commit. An error or a rollback came first.

**Fix.** A known conflict marks the attempt itself, and keeps its key for the reservation outside the rolled-back
buffer.

**Cost.** None.

**Test.** `test_a_conflicting_update_is_not_taken_for_a_missing_row` in `tests/sql/transaction/test_repeated_statements.py`.
