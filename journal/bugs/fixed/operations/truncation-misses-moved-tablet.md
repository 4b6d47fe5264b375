# After a recovery of the masters, a truncation left the old tablet serving

**Found by.** The second independent check of the replicated core.

**Symptom.** The survivor had missed moves or a split, and the new servers were unreachable. `TRUNCATE` returned, an open client still read the old rows, and its later writes were lost. A producer's resend applied again.

**Cause.** A drop counted the recorded voters, which assumes that the record is at most one change behind. The former servers confirmed the drop without having a replica. Successors of a missed split were deleted without a drain.

**Fix.** Unless its recorded voters can drain it, the drop of a tablet from before the recovery waits until every known server has reported or is fenced. Unlisted tablets of the table then get the records of dropped
tablets, and are drained like them.

**What remains.** Servers whose registration the survivor has missed [are fenced instead](drop-misses-unknown-servers.md).

**Cost.** Such a drop waits for a server that is down until it is decommissioned.

**Test.** `a_truncation_waits_for_the_servers_that_may_have_the_tablets` in `tests/scenario/master/unlisted_tablet_test.cc`.
