# A commit overwrote a write that began after the commit had been read

**Found by.** The independent check of consensus.

**Symptom.** With one wall clock 50 ms ahead and packet loss, a session read a committed order and then set its shipment to `done`. The row
stayed `new`, in 6 to 18 of 150 cases.

**Cause.** The commit timestamp is the greatest prepare, and a participant learned it only from the decision. Until then it stamped new work
below that timestamp, although another tablet already showed the commit.

**Fix.** Between the votes and the decision, the coordinator closes the commit timestamp on every participant that prepared below it. The
proposal was a log entry. Closure, which reads already use, gives the same bound without a sync or a new format. Recovery needs no change,
since it commits only what the coordinator has decided.

**Closed later.** If the coordinator of a transaction with DDL died after the masters had raised its timestamp, that round was skipped. By reading, that no longer matters: the round
does not exist, a tablet shows a commit only once the timestamp tablet has issued its timestamp, and every later write is stamped above a fetch. It was not run.

**Cost.** A commit on several tablets takes 6 round trips instead of 4.

**Test.** `a_write_follows_a_commit_that_another_tablet_has_shown` in `tests/scenario/client/real_time_order_test.cc`. The simulator's ledger check
now requires this order too, and failed 5 of 600 seeds without the round.
