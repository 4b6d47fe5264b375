# A distributed query repeats all its stages for one stale route (open)

**Found by.** The simulator, in seed 370103318 at fdebf22f.

**Symptom.** A query of 0.8 s with a timeout of 2 s fails with "no attempt has succeeded". No fault ran.

**Cause.** Each of three attempts failed after 0.7 s, when a late stage reached a tablet that had just been split or moved. Any failed task ends the attempt, and the time of failed attempts counts toward the timeout.

**Fix.** None was tried. A task that has not read its inputs yet could be sent to another replica.
