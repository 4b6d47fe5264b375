# A restored table with many dropped columns was hidden

**Found by:** the independent check of operations.

**Symptom:** A table with 601 columns and 500 dropped ones was restored without an error, and gave 42P01.

**Cause:** Gateways create a placeholder for each dropped column, and counted those against the limit of 1,000.

**Fix:** The replay does not validate a schema that the masters have accepted, and drops all placeholders in one
statement.

**Test:** `tests/process/interchange/test_restore_dropped_columns.py`.
