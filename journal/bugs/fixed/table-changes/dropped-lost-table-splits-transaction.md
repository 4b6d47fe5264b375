# Dropping a lost table split a transaction on the others

**Found by.** The independent check of the limits that the journal and the manual admitted.

**Symptom.** One participant had the commit, a second was prepared, and the home's server was lost. After `DROP TABLE` of the
home's table, the second aborted.

**Cause.** A deleted tablet answers like one that never prepared. That is right only if it resolved its transactions first. The
home made the same mistake with a deleted participant.

**Fix.** The masters record each tablet that they delete undrained, before they do. A participant that finds its home deleted asks
them. If it was undrained, the participant fences every tablet of the cluster, and commits if one has the commit. One with the
commit sends it to all before it forgets. The home waits for all other participants instead of deciding by a deleted one.

Giving each participant the whole list would make a prepare quadratic in the tablets. Asking all tablets after every deleted home
would do so after each ordinary `DROP TABLE` or `TRUNCATE`.

**Cost.** Such a participant holds its work until the masters and, after a loss, all tablets are available. The catalog keeps the
ID of each undrained tablet.

**Test.** `LostParticipantTest` in `tests/scenario/master/repair_test.cc`.
