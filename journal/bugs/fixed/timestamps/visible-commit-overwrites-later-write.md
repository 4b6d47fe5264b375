# A commit overwrote a write that began after the commit had been read

**Found by.** The independent check of consensus.

**Symptom.** With one wall clock 50 ms ahead and packet loss, a session read a committed order and then set its shipment to `done`. The row
stayed `new`, in 6 to 18 of 150 cases.

**Cause.** The commit timestamp is the greatest prepare, and a participant learned it only from the decision. Until then it stamped new work
below that timestamp, although another tablet already showed the commit.

**Fix.** Between the votes and the decision, the coordinator closes the commit timestamp on every participant that prepared below it. The
proposal was a log entry. Closure, which reads already use, gives the same bound without a sync or a new format. Recovery needs no change,
since it commits only what the coordinator has decided.

**Not covered.** The masters raise the timestamp of a transaction with DDL if the previous DDL's is higher. The coordinator then closes
again. If it dies first, the tablets take the decision from the masters after 0.7 s, without that round.

**Cost.** A commit on several tablets takes 6 round trips instead of 4.

**Test.** `a_write_follows_a_commit_that_another_tablet_has_shown` in `tests/scenario/client/real_time_order_test.cc`. The simulator's ledger check
now requires this order too, and failed 5 of 600 seeds without the round.
