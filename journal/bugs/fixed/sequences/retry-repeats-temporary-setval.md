# A retry added to its aborted attempt's `setval` of a temporary sequence

**Found by:** a reading of the fix for [`currval`](retry-reads-temporary-currval.md).

**Symptom:** A statement with `setval('numbers', nextval('numbers') + 100)` that met a conflict added 100 twice.

**Cause:** No rollback restores a temporary sequence.

**Fix:** A retry restores the state from before the attempt's first `setval`.

**Cost:** One more read of the sequence's page per `setval`.

**Test:** `test_retry_does_not_add_to_an_aborted_setval` in `tests/sql/ddl/test_setval.py`.
