# Splits multiplied row marks until all writes stopped

**Found by.** The independent check of the core.

**Symptom.** After a rolled-back `DELETE` of 900,000 rows, `SET (tablets = 64)` filled the memory of every server, and all tables rejected writes.

**Cause.** Each successor got all 7 MiB of the parent's marks, and each parent kept them. Only a later mark on a tablet applied the server's budget.

**Fix.** Before it logs a split, the leader logs an eviction down to a quarter of the tablet's share of that budget. So each generation of splits adds at most about half of the budget.
The entry needs cluster version 6.

| Alternative | Why not |
|---|---|
| Give each successor only its own marks | A mark has the hashes of whole keys, from which no subbucket follows |
| Evict all marks at a split | That rejects the open transactions of every automatic split |
| Share the marks in memory | Every successor would still flush and copy them |

**Cost.** An evicted mark covers all keys, so such a split gives 40001 to other sessions' blocks whose checked writes precede it.

**Test.** `splits_do_not_multiply_marks_and_keep_their_effect` in `tests/scenario/client/transaction_test.cc`.
