# An aborted attempt sent its notification

**Found by:** The independent check of commits.

**Symptom:** `UPDATE ... RETURNING pg_notify(...)` reported no row, and the listener was notified.

**Cause:** Only users' functions made an attempt run in a subtransaction.

**Fix:** Every volatile function does, also in a constraint, except for a list of built-in ones that leave nothing to
undo.

**Cost:** The blind writes of such a statement are predicted by a read.

**Test:** `test_aborted_attempt_sends_no_notification` in `tests/sql/transaction/test_statement_attempts.py`.
