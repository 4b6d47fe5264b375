# A resend applied again after TRUNCATE

**Found by.** The independent check of earlier leads. The independent history checker then failed on the first fix.

**Symptom.** The removed rows returned. The same followed dropping a range and adding it again.

**Cause.** The retry records were deleted with the tablets.

**First fix.** The masters kept each producer's highest sequence, and everything up to it was `OUTCOME_UNKNOWN`. That included first sends
that a truncation cut in two, and resends of refused ones. The bound also expired after 90 days of cluster time, so a resend applied again
after a step of a year.

**Fix.** Before its deletion, each replica links its [record files](many-producers-keep-few-sequences.md) into an archive, and the masters
record where those are. A closed tablet's records are final, so any archive can answer without Raft. A producer asks them for a sequence up to
the bound, and for an attempt whose tablet was deleted before it answered. The masters' records age by at most a day per removal.

| Alternative | Why not |
|---|---|
| Keep the removed tablets for 7 days | A truncation each minute would keep 10,000 times the table's tablets |
| Pass the records to the successors | A dropped range has none, and the table would be unavailable during the copy |
| Keep them in the catalog | They can have gigabytes per tablet |
| Call every sequence delivered that was bound before the removal | That confirms rows that were never stored |

The first version took every tablet that the masters had marked as undrained for one without records. Seed 125 showed that they also mark a
tablet whose replicas all drop themselves at once.

**Not covered.** At first, archives were neither [moved](decommission-loses-removed-records.md) nor
[written again](file-errors-lose-removed-records.md) after an error. A tablet that is deleted without a majority passes on nothing.

**Cost.** Counted, not measured. Removing a tablet that had producers waits for a majority of its archives: up to 0.5 s, and 3 s if one
fails. They take disk space for 8 days, or up to 90 on a server that restarts more often. A new producer session of such a table needs the
masters once. Reloading a truncated table needs new sequence numbers or a new client ID.

**Test.** Six tests in `tests/scenario/client/producer_test.cc`. The simulator no longer accepts an unknown outcome after a truncation.

The independent history checker expected the behavior of 0.3.0: the rows of a successful resend had to appear after a truncation. That
contradicts exactly-once, so it then failed on stale reads. A copy that instead forbids those rows passed seeds 9401 and 9502.
