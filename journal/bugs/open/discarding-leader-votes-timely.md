# A recovery may abort a commit that a dropped tablet on a full disk has acknowledged

**Found by** a review of the [commit in one round](../../design/one-round-commit.md), by reading. Not reproduced.

**Symptom.** An acknowledged commit loses its rows on the tablets that were not dropped. That needs all of these:

1. A participant is dropped while the commit runs, and its leader discards writes because its disk is full.
2. The commit has rows on it that need a check, such as those of an `INSERT`.
3. The coordinator dies after its answer, and before any tablet has the decision.

**Cause.** That leader cannot check the rows. It refuses the recovery's pin, but has answered the prepare with a timely vote. Another replica may compute a no, and a deleted tablet counts as one.

**Fix.** Not built. The prepare's reply needs a third value, for which the coordinator waits for the decision but still expects that a recovery may commit.
Clearing `is_timely` is not enough: the coordinator would then report an abort that no tablet has logged, while another replica votes yes.

**Test.** None.
