# A retry read its aborted attempt's currval of a temporary sequence

**Found by.** The independent check of the fixes.

**How it showed.** [As before](retry-reads-currval-of-aborted-attempt.md), after `setval` or with two temporary
sequences.

**Cause.** One flag stood for all of them, and `setval` did not set it.

**Fix.** Reads and changes are recorded for each sequence.

**Cost.** None.

**Test.** `test_each_temporary_sequence_is_tracked` in `tests/sql/transaction/test_repeated_statements.py`.
