# A write with a short timeout fails across a broken link and a truncation (open)

**Found by.** The simulator, in seed 104030295 at 9069ced and 3a58844. Seed 7370095 at 0e8ab67b has the same symptom, with a broken link to a master.
In seed 370103369 at fdebf22f, which was not traced, a commit timed out across a broken link and a split.

**Symptom.** A producer's write timed out 1 s into a `TRUNCATE`, with "no replica of tablet". Its client could not reach one server, and each message
and disk operation took up to 20 ms. No other fault ran.

**Cause.** Two delays add up to more than the timeout of 2 s. The broken link costs about 1 s, and the new tablets had leaders after 0.7 s.

Seed 813097552 near 3b9978b4 needs no broken link. Its write waited 0.9 s behind earlier ones during two splits, and then 1.1 s for a truncation.

**Narrowed.** [Queued writes](../fixed/producers/queued-writes-revisit-truncated-tablet.md) and [planned splits](../fixed/table-changes/planned-split-delays-truncation.md) added delays of their own.
An earlier change of the route was not tried, because a loaded machine would then relay healthy links.

A trace of the test has 0.94 s for the change of the route, 0.7 s until the masters list the new tablets, and 0.3 s for the lookup of the earlier attempt and the write.
Skipping the last attempt at the removed tablet would save about 0.1 s. That would pass this schedule, but not the next, so it was not built.

**Test.** `known_bug_a_write_times_out_if_a_truncation_follows_its_rerouting` in `tests/scenario/client/rerouting_test.cc`.
