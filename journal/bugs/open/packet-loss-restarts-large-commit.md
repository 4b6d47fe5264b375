# Heavy packet loss restarts a large commit without end (open)

**Found by.** The independent check of the core.

**Symptom.** With 20% loss between a gateway and the tablet servers, a commit of 68 s on two tablets timed out or still ran after 180 s.
With 10% it committed.

**Cause.** After 0.7 s without a ping, a prepared participant aborts the attempt, and the next attempt repeats the whole dry run. By reading,
a change of that participant's leader does the same.

**Fix.** None was tried. A timeout that grows with the attempts would let it commit. But the participant's tablet would then serve nothing for
that long after the death of a coordinator.

**Test.** `tests/known_bugs/test_packet_loss_restarts_large_commit.py`.
