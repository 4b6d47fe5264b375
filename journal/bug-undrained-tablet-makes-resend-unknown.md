# A resend is unknown if servers fail during a truncation (open)

**Found by.** The simulator, in seed 101010213 at baacf55 and 92744a9.

**Symptom.** Half a second into a `TRUNCATE`, one server restarted and another lost its disk. A producer's resend then had an unknown outcome.
Nothing was applied twice.

**Cause.** The masters answered that the removed tablet's records are incomplete, which they do for a tablet that they have marked as undrained
and that has no archive. By reading, a drained tablet gets that mark if the report of its only dropped replica disappears. That step was not confirmed.

**Fix.** None was tried.

**Test.** `tests/known_bugs/test_undrained_tablet_makes_resend_unknown.py`.
