# Recovery recommended dropping a table that had an intact replica

**Found by.** The independent check of the operator's tools.

**Symptom.** One server was down for maintenance and two were lost. `nyala recover` printed "no replica survives".

**Cause.** A voter that was down but not lost counted as no survivor. With five replicas, a worse one could have been chosen
instead.

**Fix.** The tablet waits for such a voter, or for one that is still opening, and the command names it.

**Test.** `waits_for_a_voter_that_is_down_for_maintenance` in `tests/scenario/master/recovery_test.cc`.
