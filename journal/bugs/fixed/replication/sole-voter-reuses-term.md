# A sole voter led one term twice

**Found by.** The independent check of consensus.

**Symptom.** A tablet with one replica was being moved, and its server crashed twice. After the move, acknowledged rows were gone, and a row
that no read had shown appeared.

**Cause.** A candidate counted its own vote at once. With other voters that is safe, because the requests wait for the sync. A sole voter
sent entries to its learner in a term that a crash then erased.

**Fix.** A sole voter sends its vote to itself, as a message that waits for the sync. That covers a single master and a recovered tablet
too. Withholding only the appends was rejected, because heartbeats of the lost term also leave state in the learner.

**Cost.** One more sync per election of a sole voter.

**Test.** `src/raft/testdata/sole_voter.txt`. The simulator now moves sole voters. Crashes at random times found nothing in 1,200 seeds, and
after a power loss the disk check learns the term from the learner. So it fails the WAL writes of a restarted source, and then kills it.
Without the fix, 24 of 600 seeds fail.
