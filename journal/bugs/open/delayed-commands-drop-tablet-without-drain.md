# Delayed commands let a truncation skip the drain

**Found by.** The independent check of suspected bugs.

**Symptom.** The masters' commands stalled while a table was created and truncated. The tablet then started, acknowledged a producer's write, and was deleted without its records. The resend applied again.

**Cause.** `is_creation_incomplete` concludes from heartbeats that the tablet has never started. No number of heartbeats excludes a creation that is in transit.

**Fix.** **Open**, and not tested yet. The drop should require an empty log until the remaining voters are no majority, and a replica that may have an entry should drain first.
Ignoring late creations is not enough, because two replicas that exist can still elect a leader after their reports.

**Test.** None. It needs a proxy that delays only the masters' commands.
