# A resend can be unknown after a range drop with a full disk (open)

**Found by.** The simulator, in seeds 370401606 and 343001163, on commits that were later rebased.

**Symptom.** A producer's resend failed with `OUTCOME_UNKNOWN`. The checker reported no write that applied twice before that.

**Cause.** Not traced. Both seeds split tablets, fill a disk and then drop a range.

**Fix.** None. The first guess, outcomes that the removed tablets had inherited, was [a real bug](../fixed/producers/split-and-truncate-make-resend-unknown.md), but the first seed still fails with its fix.

**Probable cause, by reading.** A replica that discards a write on a full disk records an unknown outcome, and the lookup takes the first answer, although another replica may know the outcomes.
