# A small transaction failed after a truncation that its client had seen

**Found by.** The independent check of the fix for [transactions on old handles](../transactions/transaction-on-old-handle.md).

**Symptom.** A table was truncated and read between two writes of a native transaction. The commit gave `SCHEMA_MISMATCH`.

**Cause.** The read refreshed the routes, so the buffer had rows for both a tablet and its successor, which it could not merge.

**Fix.** A native transaction has one buffer for a tablet and all its successors.

**Test.** `a_transaction_commits_after_its_client_has_seen_a_truncation` in `tests/scenario/client/table_change_test.cc`.
