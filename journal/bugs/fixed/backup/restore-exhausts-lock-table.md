# A restore of large migrations stopped the gateways

**Found by:** the independent check of the operator's tools.

**Symptom:** A backup whose history had 60 transactions of 4,000 functions each was restored, and every gateway then
failed with "out of shared memory" without end.

**Cause:** A restored log is replayed in one transaction, which released its locks only after every 64 entries, whatever
their size.

**Fix:** It releases them after each entry, so it needs no more locks than the entry's own transaction did.

**Cost:** A restored log reads the lock table once for each entry, at every start of a gateway.

**Test:** `tests/process/interchange/test_restore_history.py`.
