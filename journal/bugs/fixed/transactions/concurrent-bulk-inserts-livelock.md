# Concurrent bulk inserts blocked each other

**Found by** the independent stress check. Of 40 concurrent inserts of 4.5 MB with disjoint keys, up
to 29 failed after 30 s.

**Cause.** A tablet refuses a prepare while it holds too many bytes. Transactions were prepared on
some tablets and refused on others, in cycles that only the vote timeout broke.

**Fix.** After a vote timeout with such a refusal, the coordinator prepares one tablet at a time, in
the order of their IDs, so waits form no cycle. Each vote restarts the timer. Unlike the proposed
priority by age, this needs no change in the servers.

**Cost and limits.** Such a retry takes one round trip per tablet. Waiting transactions poll, so
they are not served in order of age.

**Test.** `tests/sql/transaction/test_concurrent_bulk_inserts.py`.
