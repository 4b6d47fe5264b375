# A running gateway kept DDL that the masters' recovery had lost

**Found by:** the fourth independent check of operations.

**Symptom:** Until the operator restarted it, the gateway repeated sequence values, and acknowledged a table that used a lost column.
The table was gone after the restart.

**Cause:** The masters fill the lost positions with empty entries, and the gateway compared only positions.

**Fix:** Its polls, DDL and reservations of sequence values carry the request ID of the last entry that it has applied. The masters
refuse them if they lack that entry, and the gateway shuts down. One that has applied no lost entry goes on. The refusal of DDL is
retryable, because a deposed leader also lacks the entry, and must not deny a commit.

**Cost:** Eight bytes in those requests.

**Test:** `tests/process/cluster/test_recovery_with_running_gateway.py`.
