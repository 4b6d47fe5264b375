# A delivered resend had the commit timestamp 0

**Found by.** The independent check of the native clients.

**Symptom.** A scan at the result's timestamp returned an empty table.

**Cause.** The tablet no longer had the timestamp, and returned none.

**Fix.** It returns the timestamp of the resend's own entry, which covers the rows and is within the history window. That needs no stored
timestamp.

**Test.** `test_scan_at_commit_timestamp_of_delivered_resend_has_its_rows` in `tests/process/python/test_producers.py`.
