# Heavy packet loss restarts a large commit without end

**Found by.** The independent check of the core.

**Symptom.** With 20% loss between a gateway and the tablet servers, a commit of 68 s on two tablets timed out or still ran after 180 s.
With 10% it committed.

**Cause.** After 0.7 s without a ping, a prepared participant aborts the attempt, and the next attempt repeats the whole dry run. By reading,
a change of that participant's leader does the same.

**Fix.** A ping says how many attempts its commit has had. The timeout of a prepared participant grows by 0.7 s with each, up to 7 s. An attempt
that ends within 175 ms sends no ping, so ordinary conflicts keep the short timeout. The change of a leader was not examined.

**Wrong guess.** The expected failure had 100,000 rows, and passed on 0.5.0, as did a scenario with staged chunks: their dry run precedes the prepare.
With 50,000 rows it fails without the fix.

**Cost.** If the coordinator dies in such a later attempt, its tablets serve nothing for up to 7 s.

**Test.** `tests/process/cluster/test_lossy_coordinator.py`.
